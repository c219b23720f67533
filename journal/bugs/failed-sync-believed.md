# A start believed a batch that an earlier sync had failed to save

## Found by

A reading of `fsync(2)`, and then a check of what the code assumes of Linux.

## How it showed

On a modelled disk, a replica counted entries that a power cut then took away.

## Cause

Linux reports a failed write-back once, and keeps the bytes in its cache as clean. A running host spoils such a batch, but not one that is killed during the sync, or a start that fails its own.

## Fix

A start copies the newest segment to a new file, syncs it and renames it over the old, before it acknowledges anything. Every other file that the host writes gets its name after its sync, or is written again by the replay.

## Test

`MissingFilesTest.aBatchThatAFailedStartLeftInTheCacheIsWrittenAgain`.

## Cost

Each start writes one more segment, of 8 MiB by default.
