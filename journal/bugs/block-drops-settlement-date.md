# A block dropped a row's settlement date

## Found by

A check of clients.

## How it showed

A block whose second row was dated three days ahead settled at once.

## Cause

Rows were compared by what `--check` prints, which left the date out when the deadline was that day's cut-off.

## Fix

A date that is set is always printed, and so compared.

## Test

`CsvInstructionsTest.rowsOfABlockHaveOneDateEvenIfTheDeadlineIsItsCutOff`.

## Cost

`--check` prints `settlement_date` for more rows, every sese.023 among them.
