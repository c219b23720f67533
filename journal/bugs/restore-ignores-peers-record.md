# A restore forgot a fund that two replicas had on record

## Found by

A check of restores.

## How it showed

A fund joined and was paid while one replica was down. The backup was restored into that one, and 10,400 shares were shown where 10,000 exist.

## Cause

Only `restore` read the record of admissions, and only in its own folder.

## Fix

A replica sends the others each admission that it has on record and its books lack, before any packet. So whoever leads the restored ledger has the records of all that it has heard, and logs them with `Restored`.

## Test

`ShutOutTest.aRestoreWaitsForAChildThatJoinedAfterTheBackup`, with the record at one other replica.
