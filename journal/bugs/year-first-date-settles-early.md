# A date with its year first settled early

## Found by

A check of clients.

## How it showed

`27-Jan-26`, meant as 26 January 2027, was read as a day in 2026, and settled 19 days early.

## Cause

With a named month the year was always taken to be last, and any day of the year before the deadline's passed.

## Fix

Such a date is refused if its other reading is later and fits the deadline, or if it falls after the deadline. `RandomCsvTest` found that second case. A time like `09:00-17:00`, which was read as having an offset, is refused too.

## Test

`CsvMeaningTest.aNamedMonthDoesNotShowWhereTheYearIs`, `CsvInstructionsTest.refusesTimesThatCouldBeMisread`, and `RandomCsvTest`.
