# A child that is gone can freeze its restored parent for good

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

`excuse` refuses a child that has anything open.

## Cause

That child may have booked an outcome that the backup lacks, and only it can say.

## Fix

None yet. Going on without it could settle its open work a second way.

## Test

`KnownIssuesTest.aRestoredLedgerCanDoWithoutAChildThatHadOpenWork`, in `ledger`. It is expected to fail.
