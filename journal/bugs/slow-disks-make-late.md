# An outcome is late if every disk is slow and leaders fail in turn

## Found by

Our own runs, before the release of 0.3.0.

## How it showed

Every disk has taken 150 ms to sync for a minute. A trade is taken with the nearest deadline that its ledger allows, and then the seven leaders on its path fail in turn. The refund reaches the deepest fund after the deadline.
With syncs of 120, 150 and 250 ms, the seven failovers took 5.7, 6.5 and 9.5 s, against a descent of 5.75.

## Cause

A failover takes two syncs, and passing the outcome on takes more. A descent is [widened](failovers-exceed-ladder.md) by the quickest round trips, and those wait for no sync. So the ledger takes a deadline that it cannot keep.

## Fix

A leader whose every sync has taken 100 ms or more for 30 s now counts five syncs for its failover, if that is more than six round trips. A host that has made no sync for 15 s saves a vote again, only to time its disk.

| Option | Verdict |
|---|---|
| Widen at once | Not built. It would take over 9 s from every open trade in each [slow spell](slow-spell-refuses.md), which is far likelier than seven failovers in turn |
| Widen after 30 s, with no timed sync | The test still failed, since its idle ledgers made no sync |
| The same, with the timed sync | Chosen |

For a while the promise excused this bug, and [no longer does](../loosened-checks.md#verdicts-for-040).

## Test

In `FailoversInTurnTest`: `aRefundIsBookedByTheDeadlineWhenEveryDiskHasLongBeenSlow`, with syncs of 120 to 250 ms, and the two tests after it.

## Cost

An idle host syncs four times a minute. For the first 30 to 45 s, slow disks are still a [sudden slowness](sudden-slowness.md). A leader goes by its own disk, so slow disks at its followers alone are not foreseen while it is idle.
