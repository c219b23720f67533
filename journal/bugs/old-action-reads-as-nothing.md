# The depository gave an old action's position as zero

## Found by

A tester's script, `payouts/old-action-reads-as-nothing`.

## How it showed

After 31 days the position read 0, beside the proceeds.

## Cause

It was the sum of positions that had been dropped.

## Fix

The sum is kept as they are dropped.

## Cost

None.

## Test

`DividendRetentionTest.theDepositoryKeepsTheSumOfThePositionsThatItDrops`.
