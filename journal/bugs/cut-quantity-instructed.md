# A file that is cut in its last quantity is instructed

## How it showed

With `quantity` as the last column, `1000` cut to `100` is read as 100. So is an amount in yen, and `1.250,00` cut to `1.25`.

## Cause

Many programs write no line break after the last row, so the cut file has exactly the bytes of an ordinary whole one.

## Fix

The cut file and a whole one have the same bytes, so both are refused. A last cell that is a number needs a line break, a total, quotes or a ticket, unless it has all its decimals after a mark that is surely decimal.

Up to 0.4.0 it was read, on the ground that it matches nothing. But a counterparty can accept it as an allegement. The cost is that a whole file with `quantity` last and no final line break is refused, with the advice to add one.

## Test

`DamagedFileTest.aCutQuantityIsRefusedWithoutATotal` and `anAmountThatMayHaveLostWholeDigitsNeedsALineBreak`.
