# The new rule for run-on numbers refused whole exports

## Found by

The tester of the fixes to files and clients.

## How it showed

Fifty rows like `100,2500,1`, under quantity, amount and `Line No`, were refused.

## Cause

Every row could be joined, so none could speak for the others.

## Fix

A later column of ids speaks for them all, if through five rows or more it counts up by one, or keeps one length of four digits or more.

## Test

`CsvMeaningTest.regularSerialNumbersShowThatEveryRowIsWhole`.
