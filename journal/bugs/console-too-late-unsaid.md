# The console did not say that a control came too late

## Found by

A check of the console, in headless Chromium.

## How it showed

A cancel of a trade that had just settled showed nothing, and a decided trade still offered Cancel.

## Cause

Any 200 was taken for success.

## Fix

A control is judged by its aim, and a decided trade has none.

## Test

`ConsoleDoubtTest.aControlThatComesTooLateSaysSo` and `aTradeThatIsDecidedOffersNoControl`.
