# A file without line breaks did nothing, with success

## Found by

A check of clients.

## How it showed

`curl -d @sales.csv` got 200 with none refused, and no row was instructed.

## Cause

The whole file was read as a header, and an unknown title is refused only for a cell under it.

## Fix

A header with no rows is refused if an unknown title has a digit. A day's export that is merely empty still passes.

## Test

`CsvMeaningTest.aFileThatHasLostItsLineBreaksIsNotTakenForAnEmptyOne`.
