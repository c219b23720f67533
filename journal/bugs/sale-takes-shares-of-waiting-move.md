# A sale took the shares of a move that awaited the operator

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

`clear-alarms` started a sale that a confirmed move had left short. The move could then not be approved.

## Cause

A waiting move reserves nothing.

## Fix

`clear-alarms` puts on hold each instruction that pays from the account of a waiting move. The operator releases it after deciding the move. An instruction that is sent later is not held.

## Test

`DoubtfulMovesTest.noReleasedInstructionTakesTheFundsOfOneThatWaits`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
