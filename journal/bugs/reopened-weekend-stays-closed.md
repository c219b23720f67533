# A reopened Sunday stays closed

## Found by

A tester who tried faults that other software has had, on real processes of `f7c1955e`.

## How it showed

`calendar --reopen` of a Sunday exited 0 and changed nothing.

## Cause

The option only takes a day off the holidays. No option opens a single day of a closed weekday.

## Fix

The command refuses such a day, and says why. It also names a bad date, and refuses one that is both closed and reopened.

## Test

`RulebookTest.aCalendarThatWouldNotDoAsAskedIsRefused`.
