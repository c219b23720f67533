# An outcome is late if every disk is slow and leaders fail in turn

## Found by

Our own runs, before the release of 0.3.0.

## How it showed

Every disk has taken 150 ms to sync for a minute. A trade is taken with the nearest deadline that its ledger allows, and then the seven leaders on its path fail in turn. The refund reaches the deepest fund after the deadline.
With syncs of 120, 150 and 250 ms, the seven failovers took 5.7, 6.5 and 9.5 s, against a descent of 5.75.

## Cause

A failover takes two syncs, and passing the outcome on takes more. A descent is [widened](failovers-exceed-ladder.md) by the quickest round trips, and those wait for no sync. So the ledger takes a deadline that it cannot keep.

## Fix

It is open, and not impossible. For a while the promise excused it, and [no longer does](../loosened-checks.md#verdicts-for-040).

The ledger could widen by its syncs too, but an idle one makes no sync to measure. At a busy one, a widening would take over 9 s from every open trade in each [slow spell](slow-spell-refuses.md), which is far likelier than seven failovers in turn.
We built a widening of five syncs a ledger, for disks that have been slow for 30 s (`experiments/overload/widen-for-slow-disks.patch`). The test still failed, probably because its idle ledgers make no syncs to measure. A timed sync at rest is the next step.

## Test

`FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryDiskHasLongBeenSlow` is expected to fail. `soIsItWithSyncsOfATenthOfASecond` passes.
