# Look-ups showed the parents when an internal trade was open

## Found by

The tester of access.

## How it showed

Forty look-ups of an internal trade sent the parents 2,400 bytes while it was open, and none once it had settled.

## Cause

A look-up of any open instruction asked its trees, and the ledger then asked its parents because of an unrelated record.

## Fix

A look-up of a trade that this ledger decides asks no tree.

## Test

`LookUpTest.aTradeThatThisLedgerDecidesAsksNoParent`.
