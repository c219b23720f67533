# A file that is cut in its last quantity is instructed

## How it showed

With `quantity` as the last column, `1000` cut to `100` is read as 100. So is an amount in yen, and `1.250,00` cut to `1.25`.

## Cause

Many programs write no line break after the last row, so the cut file has exactly the bytes of an ordinary whole one.

## Fix

No reader can refuse the one and read the other. It is read, because it cannot settle: it is a tenth of the other side's figure or less. A ticket's taker is refused under that field.
[Cuts that could settle](../declared-totals.md#the-last-cell) are refused. A quantity total or a control total shows this one too.

## Test

`DamagedFileTest.aCutQuantityIsRefusedWithoutATotal` is expected to fail.
