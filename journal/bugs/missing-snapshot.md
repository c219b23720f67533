# A snapshot could vanish unseen

## Found by

A check of replicas and disks.

## How it showed

The replica started at entry 0 of 106 with no warning, and `vouch` accepted.

## Cause

A loss showed only as a later entry that did not join on.

## Fix

The log records each snapshot's position, and every segment repeats it. A start that finds none, or an older one, doubts its disk. See [the manifest](../manifest.md).

## Test

`MissingFilesTest`, the three tests of snapshots.
