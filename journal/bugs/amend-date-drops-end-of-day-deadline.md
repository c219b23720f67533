# Amending the date dropped a deadline of 23:59:59 UTC

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A deadline of 18:59:59 in New York became none when the date was amended to that day.

## Cause

The look-up spells it in UTC, and beside that date it then stands for the cut-off.

## Fix

`amend` sends it a millisecond earlier. A worksheet or the console still shows `23:59:59` in UTC, which beside that date counts as none, as the manual says.

## Test

`ByNameTest.aNewDateKeepsAStatedDeadlineAndBringsNoOther`.
