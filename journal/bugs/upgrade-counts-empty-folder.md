# An empty folder counted towards a majority

## Found by

A check of upgrades and restores.

## How it showed

A lagging replica and a copy that was cut short made two of three, and five acknowledged moves were lost.

## Cause

A replica had data if its folder existed.

## Fix

`Census` counts a replica only if its disk holds an entry or a snapshot of that ledger. That also leaves out a disk that was wiped and started again.

## Test

`GatheredUpgradeTest.itNeedsAMajoritysLogsAndAnEmptyFolderIsNone` and `theLogOfADiskThatWasWipedIsNotCounted`.
