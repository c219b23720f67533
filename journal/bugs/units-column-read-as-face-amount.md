# A column of units was read as a face amount

## Found by

A tester of files and messages.

## How it showed

100 bonds under `Units` instructed a face amount of 100.

## Cause

Only the title `Face amount` said what a quantity counts.

## Fix

`Units` and `Shares` say it too, in any column that gives the quantity.

## Test

`ListedQuantitiesTest.unitsAreNoFaceAmount`.
