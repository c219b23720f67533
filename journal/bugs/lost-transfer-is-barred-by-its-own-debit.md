# A lost transfer is barred by the debit that it had funded

## Found by

A tester of the fixes for requests that are sent again, on real processes.

## How it showed

The depository delivered shares to an institution, which sold some. Both were rebuilt. The transfer was sent again and did not settle, and the sale's debit stayed in suspense.

## Cause

While a debit was in suspense, a ledger locked none of that asset for its own accounts, since any of them might owe it. Here the debit was known to be a child's, and only the root's own transfer could fund it.

## Fix

A debit that waits for a child's omnibus no longer bars a lock that this ledger decides itself. It still bars one that goes to a parent, which has booked the debit already and so holds less than the accounts show.

## Test

`RebuildLostTransferTest.evenIfItHadFundedASale`.
