# A pause outlasted the cut-off

## Found by

A tester of the fixes to matching, before any release had it.

## How it showed

Trades that were funded 25 s before the cut-off missed it, and expired.

## Cause

The pause was drawn from the other side's later deadline, though a side with only a date now stops at the cut-off.

## Fix

A dated trade by name draws it from the next cut-off if that is sooner. A side cannot always tell whether the other stated a deadline, so this also shortens pauses near a cut-off where both did.

## Test

`BusinessDaysTest.aPauseEndsBeforeTheCutOffThoughTheDeadlineIsLater`.
