# A revoked token drove a restored ledger

## Found by

A check of the operator's tools.

## How it showed

An operator's token was revoked after the backup. While the restored ledger waited for a neighbour, it moved the leader and read the links.

## Cause

Issued credentials were revoked only once the ledger was confirmed, and calls that need no books believed them until then.

## Fix

No issued token is taken while a ledger is restored and unconfirmed, or behind.

## Test

`ShutOutTest.aRestoreWaitsForAChildThatJoinedAfterTheBackup`.

## Cost

Such a ledger answers only tokens from `credentials.json`.
