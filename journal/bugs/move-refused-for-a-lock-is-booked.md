# A move that a lock had refused was booked after a rebuild

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

A purchase locked the cash, a move was refused, and the purchase expired. Sent again, the move was booked.

## Cause

The purchase was now refused as too late, so it put no move in doubt.

## Fix

An instruction that is refused during a quarantine counts too. A few more moves wait.

## Test

`DoubtfulMovesTest.oneWaitsIfAPurchaseThatIsNowTooLateMayHaveHadItsFundsLocked`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
