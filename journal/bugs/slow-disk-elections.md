# Slow disks make an election take many seconds

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

With the leader dead and syncs of 600 to 900 ms at the survivors, elections took [9 to 15 s](../slow-disks.md#elections-never-ended).

## Cause

A vote needs two syncs, and a candidate learns how long to wait only from votes that come too late.

## Fix

None yet.

## Test

`FailoversInTurnTest.survivorsWithSlowDisksElectALeaderWithinThreeSeconds`. It is expected to fail.
