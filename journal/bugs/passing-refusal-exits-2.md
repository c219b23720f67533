# A call that later worked exited 2

## Found by

A check of the fixes to files and clients.

## How it showed

`statement --from` a time six seconds ahead exited as if miscalled.

## Cause

Every `invalid_value` on a field was taken to hold for ever.

## Fix

`statement` checks its times itself, and the refusals that tell of a ledger's state exit 1.

## Test

`ExitCodesTest.aPeriodThatHasYetToBeginIsNoWrongCall`.
