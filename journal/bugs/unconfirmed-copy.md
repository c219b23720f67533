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
| Write only confirmed snapshots | Not built. A diverged replica would pin the log that it shares with the other ledgers of its host |
| Check each snapshot, and note one that fails | Kept (`SnapshotCheck`). See below |

That left two ways past the disk. A giver whose log was damaged gave the copy with a warning. And a snapshot of the wrong books made the disk agree with them, even after a restart.

A snapshot now waits until peers have confirmed its books. After 3 s, or 300 ms at a switch, the old snapshot and the log are replayed instead. If neither confirms it, it is still written, so that the log can go. But the disk first records that it is no witness, until a majority confirms a later entry.
A replica that is catching up skips the replay, which would only slow it. A giver with no witness gives no copy. Its memory may be the last copy of the ledger, so an operator's vouch releases it.

Damage that no entry has used changes no digest, so nothing here sees it. That is [the other page's](diverged-answers-first.md).

## Cost

None while a peer confirms. Otherwise the copy waits as long as a start would take, the host writes no snapshot meanwhile, and the giver holds a second ledger, as a taker does.
A copy is now encoded after it is cleared, and not beside that, so that its bytes and the second ledger are never on the heap together.
Each snapshot begins a round trip later, and the write-ahead log has a seventh kind of record.

## Test

`ConfirmationTest.wrongBooksAreNotCopiedThoughTheOnlyPeerThatCouldDisputeThemIsGone`, `aDiskConfirmsACopyFromItsSnapshotAndTheLogAfterIt` and `aDamagedTableEndsItsProcessAndIsNotCopied`.
`wrongBooksAreNotCopiedThoughTheirOwnDiskCannotContradictThem` and the three tests after it have the damaged log and the snapshot.
