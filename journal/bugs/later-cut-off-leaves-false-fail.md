# A trade that settled on its day was listed as a fail

## Found by

A tester of the core.

## How it showed

The depository extended a day after its cut-off. A trade then settled on that day, and `fails` still had its row.

## Cause

A fail is written at the cut-off, and the journal only grows.

## Fix

The ledger records that the fail is withdrawn, and `fails` leaves it out. So `fails` reads its period twice. If the trade misses the new cut-off, that is recorded anew.

## Test

`BusinessDaysTest.aDayThatIsExtendedAfterItsCutOffTakesItsFailsBack`.
