# A move that had been booked was refused for good after a rebuild

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

Shares were moved out of an account, others were moved in, and a sale settled. Sent again, the first move got `insufficient_balance`, and still did once the second had funded it.

## Cause

The rebuild booked the sale first, and a move's first answer stands for ever.

## Fix

Such a refusal that is given before the alarms are cleared does not bind the reference, and its text says so. It is still recorded, so that a batch which follows the move goes on. The cost is that a delayed copy of a move that was refused in that time can be booked.

## Test

`QuarantineTest.aMoveThatASettlementHasOvertakenCanBeSentOnceMore`.
