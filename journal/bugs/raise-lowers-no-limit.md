# `--raise` lowered a limit

## Found by

A check of the operator's tools.

## How it showed

`limits --raise memory_mib=2`, meant in GiB, succeeded on a ledger with no limit. The ledger then refused every instruction.

## Cause

No limit is stored as 0, so any value counted as a raise.

## Fix

A ledger with no limit takes one only if it is twice what the ledger uses. Refusing every value would have left no way to give such a ledger a limit.

## Test

`RaisedLimitsTest.aLedgerWithNoMemoryLimitTakesNoneThatItNearlyFills`.
