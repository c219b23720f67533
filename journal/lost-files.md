# Lost files

A running process [did not notice that its files were gone](bugs/deleted-data-unnoticed.md), so a majority could be no disk at all. It must notice before it acknowledges anything more, and a commit must not pay for that.

## How to look

The figures are medians of 3,000 writes of 4 KiB, each with its `fdatasync`, in three runs on a busy machine with Linux 7.3 and ext4. With no look, one took 201 to 257 µs.

| Option | A write and its sync | Verdict |
|---|---|---|
| Only a look each second | The same | A second's writes are acknowledged and lost |
| `inotify` | Not measured | It sees no mount and no move of a parent, tells late, and has 128 instances for each user |
| `stat` the file after each sync | 314 to 413 µs | Built first, on the wrong guess that it would cost its 5 µs. We think that reading a file's times makes Linux stamp the next write finely, so that every sync writes the inode too |
| `stat` its folder after each sync, and the file only if the folder has changed | 216 to 282 µs, of which the call is 7 | Chosen, with a look each second for the files that are not being synced |

## What to do then

The process halts. Writing everything out again from memory was turned down: history is only on disk, and a path that has lost its mount leads to some other volume. A person should look first.
The price is that memory, which may be the last copy, ends too. It would have ended at the log's next segment anyway, and the keeper has the same entries.

A file of history that was deleted used to be replaced from a peer, once something read it. It now halts the process too, and the next start replaces it. Until then, that disk could not have been started from.

A file is held only once its contents have been used, so an operator's own files in the folder may come and go. So may a `refused-snapshot-*`.

## What is left

- A file that is emptied or mounted over changes nothing in its folder. Nor, by a coarse clock, does one that is deleted in the very tick of the last change. These are found at the file's turn, which is each second for up to 256 files.
- Bytes that are overwritten in place are damage, and are found by their checksums when they are read.

## The simulator

It has no new fault. There, a sync that fails ends the process, and a disk that is empty or lacks files is drawn already. What went wrong was below its ports.
