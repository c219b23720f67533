# A backup was restored into a replaced folder

## Found by

A check of the operator's tools, by reading.

## How it showed

After `replace --replica 0`, the runbook's command named the old folder. `restore` succeeded, and the three real replicas would start empty.

## Cause

`restore` did not look at the card.

## Fix

It refuses a folder that the card says has been replaced.

A check of restores then showed that this missed a backup from before the replacement, because `replace` never gave the old folder the new card. The test had handed it over itself. Now `replace` does, and the test runs the command.

## Test

`ShutOutTest.aBackupIsNotRestoredIntoAReplacedFolder`.
