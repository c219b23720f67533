# A killed upgrade left a hidden copy of the books

## Found by

A check of upgrades.

## How it showed

A `.tidewater-*.part` file, which could be a whole draft, stayed in the data directory for good.

## Cause

Only the process that wrote such a file deleted it.

## Fix

Whoever next locks the directory deletes them. One that a killed `backup` leaves stays, as private as the backup, since its folder is not ours to lock.

## Test

`FileDiskTest.whatAKilledSaveLeftIsDeleted`.
