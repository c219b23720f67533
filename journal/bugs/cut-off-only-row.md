# A cut-off row lost its date and its hold

## Found by

The tester of a desk's day.

## How it showed

A file of one dated, held purchase lost its last 17 bytes, and settled three days early.

## Cause

A short last row was refused only if whole rows came before it, and no other short one.

## Fix

`Ending` refuses any short last row with no line break, and a last amount with fewer decimals than all before it. Other cuts in the last column leave the bytes of a whole file, so no reader can see them.

## Test

`CsvMeaningTest.aCutIsSeenWhateverRowsComeBeforeIt`, and `RandomCsvTest`. `aCutInsideTheLastCellOfAFullRowIsRefused` is expected to fail.

## Cost

A typed file whose last row leaves cells out needs a final line break.
