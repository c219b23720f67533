# Three places took it that a follower hears of a commit from its leader

## Found by

A review of the [follower's own commit](../confirming-the-books.md), before its release.

## How it showed

Each needs a late message, and was shown in the replica's tests.

1. A batch that reached the leader again over 5 s later was committed twice.
2. A sound replica of five stopped as diverged.
3. A replica applied an entry twice while it installed a copy, and could so write wrong pages of history.

## Cause

1. The leader forgets a batch by its own applied index, and the batch bears its sender's, which can now be higher.
2. A peer's digest told it that an old entry was committed, but not in which term. An append from a leader in between, which rightly lacked the entry, then looked like a fork.
3. Its count of a commit ended with a sync, after the old log had been set aside.

## Fix

The leader takes the higher of the two indexes. A digest bears its sender's term, and commits nothing at a replica in an earlier one. An install drops the count.

## Test

`FollowerAheadTest`. `model/commit.pml` finds the second if its rule is removed.
