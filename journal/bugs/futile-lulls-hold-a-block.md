# Lulls held a funded block until its last second

## Found by

A check of [lulls](../../docs/integrate/liquidity.md#who-gets-funds). No release had it.

## How it showed

A fund paid 1.00 from each of 12 accounts that had 1,000.00. Each account had a paused payment, a covered one behind that pause, and a few tiny ones with absent receivers.
The block made no attempt for 27 s of its 28. With a late receiver it got no last try, and expired.

## Cause

The covered payments called a lull every 2 s or so, for as long as the pauses lasted. The block needed a moment with no lull on any of its accounts, and they were out of step.

## Fix

A payer gives way at most four times, 250 ms each, before each lock.

We also tried calling no lull for one that does not fit beside the pauses. Then 10 of 600 streams expired that had settled. From reading, such a lull is of use: a waiter hurries the pauses ahead of it only while nothing is locked in its way. So those lulls remain.

## Test

`RightOfWayTest.aBlockGivesWayForASecondInAllToLullsThatAreOutOfStep`.

## Cost

A payer that has used its second can lock once in a lull, and spoil it. Snapshots of version 3 have one byte more for each open instruction.
