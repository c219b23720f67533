# A sese.023 was refused on its business day

## Found by

A tester of files and messages.

## How it showed

The ticket's deadline was within the business day, but on another day in UTC.

## Cause

The reader compared the deadline with the day in UTC.

## Fix

The ledger's calendar says on which day it falls.

## Test

`DatesInZonesTest.aFileTakesItsTicketsDeadlineOnlyOnItsLocalDay`, in every zone from -12 to +14 hours.
