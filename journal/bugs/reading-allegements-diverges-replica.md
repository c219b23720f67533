# Reading allegements makes a replica diverge

## Found by

A tester of the core.

## How it showed

A replica that had been read took an acceptance which the others refused, and stopped as `diverged`.

## Cause

Reads filled a cache of the instructions that had no listing, and the log consulted it. A retraction did not drop the cache.

## Fix

The cache is gone, since every instruction has a listing. See [one matcher](../one-matcher.md).

## Test

`MatchedControlsTest.aReadOfAllegementsChangesNoLaterAnswer`.
