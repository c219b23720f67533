# The newest segment could vanish unseen

## Found by

A check of replicas and disks.

## How it showed

With that file gone there was no warning, `vouch` accepted, and an acknowledged move was lost.

## Cause

Only its successor named a segment. The oldest could go unseen too, if no entry followed it.

## Fix

The manifest names the newest, and the log the oldest that is needed. See [the manifest](../manifest.md).

## Test

`MissingFilesTest`.

## Cost

One more sync of the folder for each segment.
