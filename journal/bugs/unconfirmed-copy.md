# A replica gives a copy of books that no peer has confirmed

## Found by

Our own reading, of the fix for [diverged-answers-first](diverged-answers-first.md).

## How it showed

Only in a test. A leader's books go wrong, the follower that would dispute them stops just after it has acknowledged the entry, and the third replica needs a copy. After 3 s the leader warns and gives one.
The two are then a majority with the same wrong books.

## Cause

Only a replica that has applied the same entries can confirm books. The taker has not, and the peer that has is gone.

## Fix

When no peer has answered in 3 s, the giver replays its own snapshot and log into a second ledger (`DiskReplay`), and compares digests. Damage to its memory cannot have reached what it logged.
If they differ it stops as diverged, and a restart mends it.

| Tried or weighed | Result |
|---|---|
| Refuse the copy | Failed 8 of 390 tests. A group with one sound replica never recovered, and neither did two sound ones of three |
| Verify every flat table as the copy is written | Kept. Damage to a table ends the giver's process, and no copy leaves. But an entry that has read a damaged plain object writes its wrong results with sound checksums |
| Give the snapshot and the log, for the taker to replay | Not built. A copy holds all its entries in memory, and a log grows to between 128 and 512 MiB, where a replica retains at most 64. The taker would also apply them all in one turn of its loop |
| The giver replays them | Kept. It is the same computation, but reads a segment at a time, in the background, and changes no message |
| Write only confirmed snapshots | Not built. A diverged replica would pin the log that it shares with the other ledgers of its host. A snapshot holds the running digest, so it is wrong only if it was taken during the few entries that nobody confirmed |

## Cost

None while a peer confirms. Otherwise the copy waits as long as a start would take, the host writes no snapshot meanwhile, and the giver holds a second ledger, as a taker does.
A copy is now encoded after it is cleared, and not beside that, so that its bytes and the second ledger are never on the heap together.

## Test

`ConfirmationTest.wrongBooksAreNotCopiedThoughTheOnlyPeerThatCouldDisputeThemIsGone`, `aDiskConfirmsACopyFromItsSnapshotAndTheLogAfterIt` and `aDamagedTableEndsItsProcessAndIsNotCopied`.
What is left is among the [assumptions](../../docs/start/assumptions.md#memory).
