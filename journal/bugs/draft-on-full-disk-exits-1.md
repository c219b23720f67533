# A start that took its draft on a full disk exited 1

## Found by

A check of upgrades and disks.

## How it showed

The process exited 1 and not 70, so a supervisor started it again and again. Nothing was lost.

## Cause

Only the log's disk reported its errors as a failed disk.

## Fix

So does writing a draft out. A draft that is refused or damaged still exits 1.

## Test

`GatheredUpgradeTest.aDraftThatCannotBeWrittenOutIsAFailedDiskAndLosesNothing`, where a link is in the way of a rename.
