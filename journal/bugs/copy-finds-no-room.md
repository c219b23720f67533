# Downloads and files could leave a copy no room

## Found by

A check of the fixes to liens and memory, and our own reading. Each was then shown by a test, and not on real processes.

## How it showed

| Case | What stayed in the heap |
|---|---|
| A ledger with no limit took a copy | Its downloads, and those of the other ledgers in its process |
| Any ledger took a copy | A file that was on its way or being carried out, of up to half of the heap |
| A download came after a slow reader's five minutes | Both, though the second was let in as if the first had gone |

## Cause

Downloads were broken off only by their own ledger's limit, and `ProcessMemory` knew nothing of copies.

## Fix

`ProcessMemory` counts a ledger twice while it takes a copy. While the heap cannot hold that, downloads and files are broken off, and new ones get 429. A slow reader also goes when the process needs its room.

## Test

Two cases in `DownloadRoomTest`, and `SlowDownloadTest.soIsAFileWhenTheHeapCannotHoldItBesideACopy`.

## Cost

A file that is broken off is in doubt until its client has sent it again.
