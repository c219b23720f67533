# A trade that had settled in time was recorded as a fail

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

It was sent again after the cut-off, with a common id.

## Cause

It waits in quarantine for its legs, and was reviewed like an open trade.

## Fix

No fail is recorded for an instruction whose legs are known to have settled.

## Test

`RebuildOpenMatchesTest.onlyATradeThatMissedItsCutOffIsAFail`.
