# Two moves that fund each other cannot be approved

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

All of 100 shares were moved out, 40 were moved back, and a sale of 40 settled. After a rebuild, each approval got `insufficient_balance`.

## Cause

The sale is booked first, and moves are booked one at a time.

## Fix

The approval of a move that is short is kept, if other waiting moves lead back to its account (`MutualMoves`). Those that are approved are booked in one step once they fit together, with the credits first.
The approval is answered as done, since a refusal must not act later. A move that is short for any other reason is refused as before.

## Test

`DoubtfulMovesTest.twoThatFundEachOtherCanBeApproved` and `neitherIsBookedIfTheOtherIsRejected`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
