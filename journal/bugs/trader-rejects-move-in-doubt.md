# A trader could reject a move that had been booked before a loss

## Found by

A tester, by reading the code.

## How it showed

In a test, a trader rejected a move that was in doubt. It could then never be booked.

## Cause

Only an approval needed an operator.

## Fix

A rejection needs one too.

## Test

`DoubtfulMovesTest.noTraderCanDecideIt`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
