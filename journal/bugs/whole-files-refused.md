# The new rule for run-on numbers refused whole exports

## Found by

A check of the fixes to files and clients.

## How it showed

Fifty rows like `100,2500,1`, under quantity, amount and `Line No`, were refused.

## Cause

Every row could be joined, so none could speak for the others.

## Fix

A later column of ids speaks for them all, if it counts up by one. 0.3.0 also believed ids of one length, which let a split number through. Such an export now states a [total](../declared-totals.md).

## Test

`CsvMeaningTest.regularSerialNumbersShowThatEveryRowIsWhole`.
