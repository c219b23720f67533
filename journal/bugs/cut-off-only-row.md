# A cut-off row lost its date and its hold

## Found by

A check of a desk's day.

## How it showed

A file of one dated, held purchase lost its last 17 bytes, and settled three days early.

## Cause

A short last row was refused only if whole rows came before it, and no other short one.

## Fix

`Ending` refuses any short last row with no line break, and a last amount with fewer decimals than all before it. 0.3.0 believed any last row with all its cells, so a hold was lost, and `fund-1` paid for `fund-12`. Such a row now needs a line break if its last cell [could go on](../declared-totals.md#the-last-cell).

## Test

`CsvMeaningTest.aCutIsSeenWhateverRowsComeBeforeIt`, `aCutInsideTheLastCellOfAFullRowIsRefused`, `DamagedFileTest` and `RandomCsvTest`.

## Cost

A typed file whose last row leaves cells out, or ends in an account, needs a final line break.
