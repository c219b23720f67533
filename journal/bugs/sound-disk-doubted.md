# A sound disk was doubted

## Found by

A check of replicas and disks.

## How it showed

A former leader that had taken a copy warned of a lost log at its next start, and `vouch` refused it.

## Cause

Entries that the copy had made void did not join the snapshot, and that was taken for a loss.

## Fix

Losses are now found by what the disk says it should hold, so entries that do not join on prove nothing and raise no doubt. See [the manifest](../manifest.md).

## Test

`MissingFilesTest.entriesThatACopyMadeVoidAreNoLoss` and `aCrashBetweenAnyTwoChangesOfNamesRaisesNoDoubt`.
