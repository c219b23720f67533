# A lost transfer is barred by the debit that it had funded

## Found by

A tester of the fixes for requests that are sent again, on real processes.

## How it showed

The depository delivered shares to an institution, which sold some. Both were rebuilt. The transfer was sent again and did not settle, and the sale's debit stayed in suspense.

## Cause

It was inferred, and not traced. While a debit is in suspense, the ledger locks none of that asset. Only the transfer can fund that debit.

## Fix

**Open.** It was found too late for an attempt.

## Test

`RebuildLostTransferTest.evenIfItHadFundedASale` is expected to fail. The case beside it, with no sale, passes.
