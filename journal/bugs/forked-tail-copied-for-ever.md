# Replicas that held lost writes fetched one copy a thousand times a second

## Found by

A check of upgrades.

## How it showed

Two disks were put back after their group had elected a leader without them. Both stayed `catching_up`, logged a copy each millisecond, and never said `diverged`.

## Cause

A copy was searched for a fork only up to what its source had applied. The new term's first entry lay after that, so the source seemed to be ahead, and its copy changed nothing.

## Fix

Source and taker now search the later entries too. One from a term in which this replica's own were already committed shows a fork. An earlier one may never have committed, so the replica only waits 2 s before its next copy.

## Test

`WrongVouchTest.holdersStopThoughOnlyAnUncommittedEntryShowsWhatWasLost`.
