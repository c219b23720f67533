# A later cut-off matched nothing

## Found by

A tester of the fixes to matching, before any release had it.

## How it showed

Two instructions with no common hours stayed unmatched after the calendar gave them some.

## Cause

Matching had come to depend on the calendar, and looked again only after a change of tolerances.

## Fix

It looks again after a change of the calendar too.

## Test

`BusinessDaysTest.aLaterCutOffMatchesThoseThatItGivesTime`.
