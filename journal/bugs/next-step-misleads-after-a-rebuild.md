# `next-step` misleads the neighbours of a rebuild

## Found by

A tester's scripts, `operators2/excused-child-stays-suspended` and `operators2/rebuild-of-referee-deadlocks`.

## How it showed

- A child was excused, came back and was heard. `next-step` said that nothing was left, and the child's trades expired, since it was still suspended.
- The cash root was rebuilt while its neighbours' keeper had crashed. Each waited for the other. The depository was told that it had restarted, and was first offered a rebuild. The cash root was told to excuse children that were running.

## Cause

The books forgot who had been excused when the rebuild ended. And `next-step` took `parent_unheard` for a restart of the replicas.

## Fix

The books keep the revision of the suspension that an excuse made. `next-step` names that child until an operator resumes, suspends or closes it.

A ledger that waits for a parent is first offered a vouch, with the cases in which that loses nothing. A ledger that is being rebuilt says that a running child may need one. The two still wait for each other until that vouch, as in [absent-referee-stops-writes](absent-referee-stops-writes.md).

## Cost

One revision in the books for each child that was ever excused.

## Test

`AfterLossTest.aChildThatWasExcusedAndHasAnsweredIsToBeResumed`, `RebuildClosedChildTest.anyChildCountsAsExcusedUntilAnOperatorResumesOrSuspendsIt` and `OutageTest.aLedgerThatWaitsForALostParentIsFirstOfferedWhatLosesNothing`.
