# A replica whose books had diverged answered before it was stopped

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

After its memory was damaged, a replica answered clients and neighbours from the wrong books for up to a second. One that copied those books then voted for them.

## Cause

Replicas compared digests after they had answered.

## Fix

Nothing leaves until a majority has had the same digest (`Confirmation`): [how that was made cheap](../confirming-the-books.md). A replica in dispute gives no copy. Each table of balances has a checksum, which reads and snapshots verify.

What is left is damage to another table that is read before any entry depends on it. No peer can dispute what it never computes, so that needs a checksum in every table, or every read run on two replicas. Neither is built,
and neither would see damage to the answer after its check. A copy is also given unconfirmed when its taker is the only peer left.

## Test

`ConfirmationTest`, `UnconfirmedBooksTest`, `FiguresTest` and `DivergenceTest.theOneThatDiffersGivesNoAnswerFirst`. `KnownIssuesTest.damageThatNoEntryHasMetIsNotRead`, in `replica`, shows what is left, and is expected to fail.

## Cost

A commit takes four packets, not two, and a follower that is counted on applies each entry at once. In a group of five it takes half a round trip more, and about twenty packets. Each account takes 8 more bytes.
