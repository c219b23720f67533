# Restoring a backup of 0.1.0 dropped the memory limit

## Found by

A check of the operator's tools.

## How it showed

An upgraded ledger went from 4,096 MiB to no limit, in silence.

## Cause

`upgrade` puts the limit in the books, and such a backup has none.

## Fix

`restore` gives it the limit that the replica's own heap can hold, as `upgrade` would.

## Test

`UpgradeTest.norDoesARestoreOfTheFirstReleasesBackup`.
