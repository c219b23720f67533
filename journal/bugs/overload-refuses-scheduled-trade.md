# An overload refused a trade that would only have waited

## Found by

A tester, by reading the code.

## How it showed

A trade dated today, sent after the cut-off, could get `overloaded`.

## Cause

The check before the log went by the opening of the stated date, and not by the next opening.

## Fix

That check now gives the order its hours first, with the same code as the ledger uses.

## Test

`PacingTest.theScreenPassesASaleWhoseDayIsOverSinceItWaitsForTheNext`.
