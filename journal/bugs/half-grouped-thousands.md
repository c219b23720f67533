# Thousands with a gap left out were read as decimals

## Found by

A check of clients, as a lead from `instruct --check`.

## How it showed

In a comma-separated file with decimal points, `"2500,000"` was read as 2500.00, and `"1250,000"` shares as 1250. So was `1250.000` in a file with decimal commas.

## Cause

Four digits before a mark are no regular group, so only the decimal reading fitted. A number with one reading was never compared with the rest of its file, and its spare zeros passed.

## Fix

Such a number is refused by row and field if the file also has the other decimal mark. In a comma-separated file, a comma before more decimals than the asset has also needs another number that shows a decimal comma.

## Test

`CsvMeaningTest.thousandsWithAGapLeftOutAreNotTakenForDecimals`. The test after it has the files that must still be read.

## Cost

A comma-separated file whose only decimal commas are like `2500,000` needs `--decimal-mark comma`. A file that mixes both marks and has such a number must be mended.
With another separator, `2500,000` and `2500.000` are refused too, unless another number shows the mark. An export whose every number has three decimals needs `--decimal-mark`.
