# A matched trade expires on one side, and is cancelled on the other

## Found by

The simulator, in one seed with faults of clocks.

## How it showed

One side of a matched transfer expired nine seconds before the other would have. The pair's channel then started again, and the other side ended as `cancelled`, though no desk had asked. Nothing had moved.

## Cause

The first ledger had widened its margins, since its neighbours' clocks differed. That brings every expiry forward by the widening and nearly the longest attempt.
A ledger denies a match that has ended just as one that it has lost, and [a denied side with time left ends as cancelled](../guarding-epochs.md#a-match-that-the-other-side-denies-ends).

We first blamed a clock that was far ahead. That would do it too, but this ledger's was 113 ms ahead at most.

## Fix

A ledger keeps, for each pair, the latest deadline of a match that has expired there, and a denial bears it. A denied side whose deadline is no later waits for its own expiry, which is then seconds away.
The number goes where 0.5.0 has padding, so it needs no level. A side still ends as `cancelled` if either ledger runs 0.5.0.

| Other option | Why not |
|---|---|
| Every denied side waits for its expiry | It would keep its funds and its match for days after a real loss |
| The denial says why that one match ended | The ledger has forgotten the match by then |
| The denial gives the ledger's present margins | They may have narrowed again |

## Test

`DeniedMatchTest.aMatchWhoseOtherSideHasExpiredEarlyExpiresToo`. The simulator's `MatchJudge` no longer allows the case.
