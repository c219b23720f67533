# The console kept a business day that had closed

## Found by

A tester of the clients, on real processes of `0593de84`.

## How it showed

After a refused press and a cut-off, the next instruction had the old date. It did not match, and its desk got a fail.

## Cause

The form kept the day until an instruction was accepted.

## Fix

Only a reference that is in doubt keeps its day.

## Test

`ConsoleDoubtTest.aRefusedPressLeavesNoBusinessDayBehind`.
