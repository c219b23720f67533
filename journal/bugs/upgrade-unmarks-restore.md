# An upgrade erased the mark of a restore

## Found by

A check of upgrades and restores.

## How it showed

Books that were restored and then upgraded before they ran served with no alarm. A revoked token wrote, and a cancelled sale was live.

## Cause

The conversion set the memory limit by a command, and any command ends `FROM_BACKUP`.

## Fix

`Ledger.limitMemory` sets it directly.

## Test

`UpgradeTest.aLedgerThatWasRestoredAndHasNotRunStaysMarked`.
