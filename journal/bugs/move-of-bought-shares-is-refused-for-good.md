# A move of bought shares could not be booked again

## Found by

A tester of the quarantine, on real processes, before it was released.

## How it showed

The move was refused during the quarantine, and still was after it.

## Cause

A purchase's shares are booked when the alarms are cleared, and the move's refusal became final at that same moment.

## Fix

That refusal never binds the reference. The runbook says to send the move once more after `clear-alarms`.

## Test

`QuarantineTest.aMoveThatASettlementHasOvertakenCanBeSentOnceMore`.
