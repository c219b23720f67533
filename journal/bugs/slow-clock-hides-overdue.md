# A slow clock hid overdue locks

## Found by

A check of clocks.

## How it showed

A leader's look-up said `overdue`, while its `status` and metrics counted none.

## Cause

They judged by the machine's clock.

## Fix

`status`, the metrics and the log of alarms go by the agreed time, which every replica now knows without a fresh read.

## Test

`LogTimeTest.aReplicaWithASlowClockKnowsTheTimeWithoutAFreshRead`, and `WrongClockTest.statusCountsOverdueLocksByTheLedgersTimeAndShowsClockAlarms`.
