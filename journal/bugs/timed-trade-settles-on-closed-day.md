# A trade with a time settled on a day that had been closed

## Found by

A tester of the core.

## How it showed

A new sale for that time was refused, and the open one settled.

## Cause

A change of the calendar reached only instructions with a plain date.

## Fix

It gives those with a time their next opening too.

## Test

`BusinessDaysTest.aTimeOnADayThatBecomesAHolidayWaitsForTheNextOpening`.
