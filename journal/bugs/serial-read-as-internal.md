# A column of serial numbers made trades internal

## Found by

A check of clients, as a lead from `instruct --check`.

## How it showed

A column `Internal #` was read as `internal`, so a row numbered 1 became a trade inside its institution.

## Cause

Titles are compared without punctuation. `Ref #` and `Account #` mean what they do without the sign, but `Internal #` does not.

## Fix

That title is unknown, so the file is refused until the column is renamed or ignored.

## Test

`CsvMeaningTest.aSerialNumberDoesNotMakeATradeInternal`.

## Cost

A file that gave steps under that title must rename it.
