# A row with a settlement time could not take a dated ticket

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

Only in a file, and only east of Greenwich.

## Cause

`FileRules` took the ticket's nominal deadline, at the end of the UTC day, for a stated one.

## Fix

Such a ticket ends with its date, which the ledger compares.

## Test

`DatesInZonesTest.aFileTakesItsTicketsDeadlineOnlyOnItsLocalDay`.
