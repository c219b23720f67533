# A cut amount passed the new check

## Found by

A check of the fixes to files and clients.

## How it showed

`1.250.000,00`, cut to `1.250`, was instructed. So was any cut amount after a free transfer.

## Cause

A group was counted as three decimals, and an empty amount as one with none.

## Fix

The mark and the number of decimals are compared, for each currency, and empty amounts are skipped.

## Test

`CsvMeaningTest.aCutAmountIsSeenPastGroupsAndFreeTransfers`.
