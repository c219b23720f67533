# A new card hid settled trades from their instructions

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A counterparty rotated its card in the lost span. After the rebuild, a trade that had settled by its common id before that read as unmatched, and its legs stayed in suspense.

## Cause

An instruction that was sent again worked out its guess only with the newest pair of cards.

## Fix

It tries every pair that the ledger still trusts. A guess under a card that has been retired, or that was added in the lost span and not added again, still needs `suspense allocate`.

## Test

`QuarantineTest.aGuessUnderAnEarlierCardTakesItsLegs`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
