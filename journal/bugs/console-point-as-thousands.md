# The console read `1.000` as one

## Found by

A check of the console, in headless Chromium.

## How it showed

Quantity `1.000` and Amount `25.000` became 1 share for USD 25.00.

## Cause

Only commas were suspected, and the API allows spare zeros.

## Fix

A point before three digits is refused, unless the currency has three decimals.

## Test

`ConsoleDoubtTest.aPointBeforeThreeDigitsIsNotGuessedAt`.
