# Amending the date dropped a deadline of 23:59:59 UTC

## Found by

A tester of the fixes to days and amendments, before any release had them.

## How it showed

A deadline of 18:59:59 in New York became none when the date was amended to that day.

## Cause

The look-up spells it in UTC, and beside that date it then stands for the cut-off.

## Fix

An order now says by its type whether it ends with a cut-off or at a stated moment. A look-up spells that one second as `23:59:59+00:00`, which is always a stated deadline, and files and the console keep that spelling. See [days and moments](../days-and-moments.md).

## Test

`ByNameTest.aNewDateKeepsAStatedDeadlineAndBringsNoOther`.
