# A whole file that ended in yen was refused as cut off

## Found by

A check of clients.

## How it showed

With `amount` last and no final line break, a last row in JPY after rows in USD was refused. So was one in KWD.

## Cause

The first amount of a currency had to have the decimals of all the amounts before it.

## Fix

It may also have just the decimals of its own currency.

## Test

`CsvMeaningTest.aLastAmountMayHaveTheDecimalsOfItsOwnCurrency`.

## Cost

A cut inside such a last amount in yen cannot be seen, as in a file that is all in yen.
