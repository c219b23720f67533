# Some memory was outside a ledger's limit

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

Four things could fill a heap with no refusal.

| What | How much |
|---|---|
| A venue's used attempts, bids and waiting buyers | Each distinct cut-off took a page of 2 KiB. Transfers have one for each millisecond, so up to 28 MiB |
| A copy during a slow download | Three ledgers, in a heap sized for two |
| Files during a slow download | Half of the heap, which the download's frozen ledger was also promised |
| Ledgers with no limit, such as packed ones | Anything |

## Cause

The limit added up only the main tables, and is optional. Each other room had its own bound, and nothing bounded their sum.

## Fix

- Used attempts are kept by the second, and a venue's tables are counted.
- `ProcessMemory` adds up the ledgers, frozen ledgers and files of a process. A file or a download that does not fit beside the others gets a 429. A copy breaks off the downloads that leave it no room.
- While ledgers with no limit count more than their process's heap holds, `MemoryWatch` logs a `Squeeze` in [those that take most](one-institution-stops-packed-network.md), which refuses new work for 3 s.

Giving each packed ledger an equal limit would refuse a busy custodian while the heap was nearly empty. Refusing in the server would refuse repeats too, and would not stop a child's EXPECTs. Through the log, every replica refuses the same work.

## Test

`MemoryLimitTest.theAttemptsThatARootRemembersCountAsMemory` and the test after it, `SlowDownloadTest`, `DownloadRoomTest`, `UploadRoomTest`, and `ShortOfMemoryTest` on real processes.

## Cost

A process whose ledgers have no limit now refuses work once they count 40% of its heap. A large file may get a 429 during a large download.
