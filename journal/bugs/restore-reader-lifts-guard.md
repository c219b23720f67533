# A reader's credential lifted the guard against booking twice

## Found by

A check of upgrades and restores.

## How it showed

After a restore, a desk's read-only credential was issued again. A new name for its trader was then accepted, and a move that had survived was booked again: 9,800 shares for 9,900.

## Cause

A client counted as served by any valid credential. Reissuing the trader's name as a reader, or issuing the new name as a reader first, lifted the guard too.

## Fix

The books keep, for each client, the trader that the restore revoked, until that client is issued another that may trade.

## Test

`RecoveryTest.noReaderLiftsTheGuardOnARevokedTradersAccounts`.
