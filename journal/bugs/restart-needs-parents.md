# A group that restarts whole serves nobody until its parents answer

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Clients are refused for as long as a parent is down, unless an operator vouches.

## Cause

Only a parent can say whether all the disks are old.

## Fix

A covered ledger proves its start with [its keeper](../keeper.md) and its referee, and needs no other parent. For the referee itself, or for an uncovered ledger, no fix is possible while old books must never be served as fresh.

1. The parent goes down. The group stops, and starts again on its own disks.
2. The group goes on past that moment, and a transfer from that parent settles. The parent goes down, and the machines are put back to that moment and started.

The machines are the same in both, and the parent is silent. The transfer moved no other link, so every other neighbour answers alike. A fresh read that is served in the first therefore lacks an acknowledged settlement in the second.

Serving only the other parent's tree fails in the same way for a write, whose reference the lost entries may have used. Claims, outcomes and timers do go on meanwhile.

They once stopped if the silent parent was the referee, since nothing left before a grant. A start whose disks show no loss now takes a [provisional turn](../bookmarks.md#with-the-referee-away) with its keeper.
An uncovered ledger whose keeper returns does so too, and serves clients if it has a second parent.

With one parent it cannot. A write that it confirmed then would be known only to its disks and its keeper. If the disks went back to when it was uncovered, they would start on the referee's word alone, and serve without that write.
To make such a start wait for the keeper would hold its claims for as long as the keeper is lost. To make only its clients wait would let those claims fork the log from the write.

## Test

`ComebackTest.aLedgerThatRestartsWholeServesWhileItsOtherParentIsAway`. `KnownIssuesTest.aGroupThatRestartsWholeServesWhileAParentIsDown`, in `replica`, has no keeper, and is expected to fail.
`AbsentRefereeTest` has the claim and the timers, and `CoverTest.aLedgerWhoseKeeperIsBackConfirmsWritesWhileItsRefereeIsDown` the keeper's return. [Writes that still wait](absent-referee-stops-writes.md) have their own page.
