# A backup was restored into a replaced folder

## Found by

The tester of the operator's tools, by reading.

## How it showed

After `replace --replica 0`, the runbook's command named the old folder. `restore` succeeded, and the three real replicas would start empty.

## Cause

`restore` did not look at the card.

## Fix

It refuses a folder that the card says has been replaced.

## Test

`ShutOutTest.aBackupIsNotRestoredIntoAReplacedFolder`.
