# A replica went on acknowledging writes into files that had been deleted

## Found by

A review of 0.3.0.

## How it showed

With `data/` deleted under all three running replicas, writes were still acknowledged 15 s later, and health was 200.

## Cause

The log's newest segment stays open, and Linux writes and syncs an open file whether or not it has a name. Nothing looked at a path until the next segment began.
A folder that was moved, replaced or mounted over did the same, and so did a lost snapshot or older segment, which only a start reads.

## Fix

`HeldFiles` notes the device, inode and size of each file whose contents a replica or a keeper has used. If the path no longer leads to that file, or the file has shrunk, the process halts with status 70.
It looks after each sync, before it makes a file, and at 256 files a second in turn. [Lost files](../lost-files.md) has the options and the cost.

## Test

`LostFilesTest`, on real processes, `HeldFilesTest`, and the last two tests of `DiskVaultTest`.
