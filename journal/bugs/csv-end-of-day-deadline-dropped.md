# A file's deadline of 23:59:59 was dropped

## Found by

A tester of the clients, on real processes of `0593de84`.

## How it showed

A sale with the deadline `DATE 23:59:59` settled on the next day.

## Cause

The reader spelt every time in UTC with a `Z`, and that one second with a `Z` stands for the cut-off.

## Fix

It has a `Z` only if the cell has.

## Test

`CsvMeaningTest.keepsADeadlineAtTheEndOfItsDate`.
