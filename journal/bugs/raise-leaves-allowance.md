# A raised limit still refused

## Found by

A check of replicas.

## How it showed

An institution had used its allowance of EXPECTs. Thirty seconds after `expects_per_child` was raised everywhere, it still answered 429.

## Cause

A parent looked at an allowance only when an EXPECT began or ended, and a child that has used its own sends none.

## Fix

Every raise has the ledger advise its children again.

## Test

`UnmatchedTest.aRaiseReachesOneThatHasUsedItsAllowance`.
