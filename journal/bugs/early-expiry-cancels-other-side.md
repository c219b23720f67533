# A matched trade expires on one side, and is cancelled on the other

## Found by

The simulator, in one seed with faults of clocks.

## How it showed

One side of a matched transfer expired nine seconds before the other would have. The pair's channel then started again, and the other side ended as `cancelled`, though no desk had asked. Nothing had moved.

## Cause

The first ledger had widened its margins, since its neighbours' clocks differed. That brings every expiry forward by the widening and nearly the longest attempt.
A ledger denies a match that has ended just as one that it has lost, and [a denied side with time left ends as cancelled](../guarding-epochs.md#a-match-that-the-other-side-denies-ends).

We first blamed a clock that was far ahead. That would do it too, but this ledger's was 113 ms ahead at most.

## Why it is open

A denial would have to say why, which needs a new note and a new level. A denied side that waited for its own expiry would keep its funds and its match for days after a real loss.

## Test

`DeniedMatchTest.aMatchWhoseOtherSideHasExpiredEarlyExpiresToo` is expected to fail. The simulator's `MatchJudge` allows the case.
