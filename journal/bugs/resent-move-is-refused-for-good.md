# A move that had been booked was refused for good after a rebuild

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

Shares were moved out of an account, others were moved in, and a sale settled. Sent again, the first move got `insufficient_balance`, and still did once the second had funded it.

## Cause

The rebuild booked the sale first, and a move's first answer stands for ever.

## Fix

A move that is short before the alarms are cleared is not refused. It [waits for an operator](../quarantine.md#moves). A first fix made the refusal provisional, which let a late copy be booked after it.

## Test

`QuarantineTest.aMoveThatASettlementHasOvertakenIsBookedOnTheOperatorsWord`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
