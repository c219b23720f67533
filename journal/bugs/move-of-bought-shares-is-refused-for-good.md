# A move of bought shares could not be booked again

## Found by

A tester of the quarantine, on real processes, before it was released.

## How it showed

The move was refused during the quarantine, and still was after it.

## Cause

A purchase's shares are booked when the alarms are cleared, and the move's refusal became final at that same moment.

## Fix

The move [waits for an operator](../quarantine.md#moves), who can approve it once its shares have come.

## Test

`QuarantineTest.aMoveThatASettlementHasOvertakenIsBookedOnTheOperatorsWord`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
