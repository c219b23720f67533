# Look-ups showed the parents when an internal trade was open

## Found by

A check of access.

## How it showed

Forty look-ups of an internal trade sent the parents 2,400 bytes while it was open, and none once it had settled.

## Cause

A look-up of any open instruction asked its trees, and the ledger then asked its parents because of an unrelated record.

## Fix

A look-up of a trade that this ledger decides asks no tree. Where a ledger above decides, as a fund's institution may, the SYNC bears the trade's scope, which each ledger lowers by one step before it passes the SYNC on.

## Test

`LookUpTest.aTradeThatThisLedgerDecidesAsksNoParent`, and `InternalLookUpTest` for a fund.

## Cost

A SYNC is one byte longer, and reads share one only if they have the same scope. An institution can tell its fund's look-ups of internal trades from its other reads.

## A false alarm

The tester's script later reported the leak again, with 15,490 bytes against 16,679. It compared two spans of unequal length, and a leader now sends a bookmark every 50 ms.
Over equal spans of ten seconds, the parents got 43,564 bytes with the trade open, with it settled, and with no look-up at all, in both of two runs.
