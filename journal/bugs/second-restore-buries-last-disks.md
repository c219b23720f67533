# A second restore hid the last disks

## Found by

A second check of the operator's tools.

## How it showed

Followed as printed, the runbook moved the disks into the first incident's `data.aside`. Its way back then started the older disks.

## Cause

`mv` moves into a folder that exists.

## Fix

The runbook uses `mv -T --backup=numbered`, and deletes nothing.

## Test

`RunbooksTest.anOldBackupStaysFrozenUntilTheLaterDisksAreBack`.
