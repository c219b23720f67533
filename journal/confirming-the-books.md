# Confirming the books before they answer

**Problem.** Digests were compared four times a second, so [wrong books answered first](bugs/diverged-answers-first.md). A peer can give a digest only once it has applied the entry, and it learned of the commit from the leader.

The times are from the replica's tests, on a simulated network whose disks take no time.

| Option | A write at a leader of three, 100 ms from its followers | Result |
|---|---|---|
| Compare afterwards | Under 120 ms | The bug |
| The leader asks after each commit | 202 ms | Built first. Every hop of a trade would pay that round trip, out of the ladder's margins. Kept as the fallback |
| Apply before the commit | | Not built. A ledger cannot undo an entry |
| **The leader says when it has synced, and the follower works out the commit** | Under 120 ms | Kept |

## Why a follower may commit

An entry is committed once a majority have synced it in its own term, whoever counts them. A follower counts as a leader does (`FollowerCommit`): it hears a peer only in their present session, drops its word when it restarts,
and drops every word at a recount. The argument for rejoining needs only that the counter is one of the holders, and `model/commit.pml` searches the rest: terms, unsynced entries and truncation.
The count was sound, but three other places [still took the leader to know first](bugs/follower-ahead-of-leader.md).

A follower can now be ahead of its leader, so a barrier waits for every entry whose sync the leader has announced. At first we only held such a follower's answers back. The simulator then found stale fresh reads in three seeds,
since the books as they stand had shown an outcome first.

## Reads

Waiting for a moment when the books are confirmed would starve a read at a busy leader, and pausing the log for readers would let them slow trades. So a read runs at once, and its answer waits.

## Copies

A copy's taker votes for its books, so they should be confirmed first. But the peer that could confirm them may be gone.

| Option | Result |
|---|---|
| Give them after 500 ms of silence | A peer that was paused for 2 s came back to be outvoted |
| Never give them | Built. 8 of the module's 390 tests failed, seven of them waiting for ever: a power cut with one disk lost, or a follower that dies while the other lags, stopped the ledger |
| Give them only if every peer asks for a copy | Not built. Two sound replicas of three would still wait for the third |
| **Give them after 3 s, with a warning** | Kept |

Refusing would also gain next to nothing. Damage that an unconfirmed entry has met was there before that entry, when no digest showed it, so the same copy would have passed one entry sooner.
Only checksums keep such damage out of a copy.

## What went wrong

- In a group of five, a write at a follower after a failover took 406 and 714 ms, against bounds of 400 and 700. That was with the leader asking, which we had meant to keep there. Sharing digests among followers still left 706.
- Hosts stopped learning to wait for each other's stalls. A host measures a stall from its next timer, and a call's timer had happened to outlive its answer. One is now kept on purpose.
