# A file that is cut in its last quantity is instructed

## How it showed

With `quantity` as the last column, `1000` cut to `100` is read as 100. So is an amount in yen, and `1.250,00` cut to `1.25`.

## Cause

Many programs write no line break after the last row, so the cut file has exactly the bytes of an ordinary whole one.

## Fix

There is none. A reader is a function of the bytes, and the file for 1000 without its last byte is the file for 100. So any reader that refuses the first refuses the second, and RFC 4180 allows the second. Only something that is declared beside the rows can tell them apart, and `require-totals` makes a ledger demand that.

With no total it is read, because it matches nothing: it is a tenth of the other side's figure or less. A ticket's taker is refused under that field. A counterparty can still accept it as an allegement.
[Cuts that could settle](../declared-totals.md#the-last-cell) are refused. A quantity total or a control total shows this one too.

## Test

`DamagedFileTest.aCutQuantityIsRefusedWithoutATotal` is expected to fail.
