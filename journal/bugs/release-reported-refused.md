# A release that paid was reported as a conflict

## Found by

A check of clients.

## How it showed

The reply to a `release` was lost, and a colleague held the instruction again. The second try got `revision_conflict`, while the first had begun the attempt that paid.

## Cause

The client listed the refusals that say nothing of an earlier copy, and the list lacked `revision_conflict` and `forbidden`.

## Fix

The list is now of the refusals that do last, so a code that is left off it errs towards doubt.

## Test

`RefusedMeansNotDoneTest.aReleaseThatActedIsNotCalledAConflict`.
