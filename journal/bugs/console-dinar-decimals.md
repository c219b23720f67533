# The console took the Iraqi dinar to have no decimals

## Found by

A check of the fixes to links, copies and the console, by reading.

## How it showed

`1,250` dinars was taken for thousands, and `250.000` was refused.

## Cause

It asks the browser, whose tables differ from ISO 4217 there.

## Fix

The dinar has three. No other currency's difference changes what the form takes.

## Test

`ConsoleDoubtTest.theIraqiDinarHasThreeDecimals`.
