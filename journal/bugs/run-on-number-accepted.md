# An unquoted number ran on into the next cell

## Found by

A check of a desk's day.

## How it showed

`1,250,000.00` before `Trade Date`, in a row that left its last cells out, was instructed as 1.00.

## Cause

Only an amount shaped like `d,ddd.dd`, or a number before a remark, was suspected.

## Fix

`RunOns` reads the row again with the cells joined, and refuses it if that gives another instruction. [Misread files](../misread-files.md#two-readings) has the options.

## Test

`CsvMeaningTest.aNumberThatMayRunOnIsRefusedByItsField`, and `RandomCsvTest`. `aRunOnThatLooksLikeTheOtherRowsIsRefused` was expected to fail in 0.3.0, which believed a row whose cells were shaped like those of other rows. Only arithmetic speaks for a row now: [totals](../declared-totals.md), a price, or ids that count up.

## Cost

A file with rows such as `100,250,77123` under quantity, amount and an id needs quotes or a total. `instruct --check` on 100,000 rows of that layout, the worst, took 3.3 and 3.6 s against 2.7 and 2.8 s, on a busy machine.
