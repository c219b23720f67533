# Two replicas on an old disk made the sound third stop as diverged

## Found by

Our own reading, when the keeper was built.

## How it showed

One replica lagged through an uncovered spell, a second restarted on a disk from before it, and the third was down. The two halted, and the third stopped as diverged when it returned with everything.

## Cause

The keeper's run stood in for the silent replica, though the ledger had left that run. The two jumped to a later term before anybody asked the referee.

## Fix

They first glance at the referee's tag, and wait for the third if their best log lacks it. If the referee is silent for 1 s they go on, since claims must. The third can then still stop, and keeps its data.

## Test

`AbsentRefereeTest.twoOnAnOldDiskAskTheRefereeAndSoWaitForTheSoundThird`.
