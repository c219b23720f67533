# A lien lapsed before a healthy network could answer

## Found by

A check of the core.

## How it showed

With sites 50 ms apart, a dated sale of priority 9 whose buyer was waiting lost its shares to a transfer of priority 0, on 10 of 10 accounts. The ledger had lately made some internal transfers.

## Cause

A lien lasted twice the recent time to settle, and at least 250 ms. Internal transfers take no time and wiped that average out, and a new ledger's starts at nothing.

## Fix

A lien lasts [1.75 s](young-stall-loses-priority.md) unless its own ledger decides the trade. Internal settlements no longer count towards the time that earmarks last.

## Test

`AbsenceTest.aDatedSaleKeepsItsSharesWhileItsRouteIsSilent`, with a silence of 400 ms.
