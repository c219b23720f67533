# A replica gives a copy of books that no peer has confirmed

## Found by

Our own reading, of the fix for [diverged-answers-first](diverged-answers-first.md).

## How it showed

Only in a test. A leader's books go wrong, the follower that would dispute them stops just after it has acknowledged the entry, and the third replica needs a copy. After 3 s the leader warns and gives one.
The two are then a majority with the same wrong books.

## Cause

Only a replica that has applied the same entries can confirm books. The taker has not, and the peer that has is gone.

## Fix

None that closes it.

| Tried or weighed | Result |
|---|---|
| Refuse the copy | Failed 8 of 390 tests. A group with one sound replica never recovered, and neither did two sound ones of three |
| Verify every flat table as the copy is written | Kept. Damage to a table ends the giver's process, and no copy leaves. But an entry that has read a damaged plain object writes its wrong results with sound checksums |
| Give the snapshot and the log from the giver's disk, for the taker to apply | Not built. The store reads its log only at a start, a copy holds all its entries in memory, and a snapshot is not confirmed before it is written either |

## Test

`ConfirmationTest.aDamagedTableEndsItsProcessAndIsNotCopied`. `wrongBooksAreNotCopiedThoughTheOnlyPeerThatCouldDisputeThemIsGone` shows what is left, and is expected to fail.
