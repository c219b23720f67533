# A cancel that was sent again ended a matched trade alone

## Found by

A tester of the operator's tools, on real processes.

## How it showed

One side had asked to cancel a matched trade, and the other had not agreed. After a rebuild the same request got `cancelled`, while the counterparty stayed `matched`.

## Cause

In quarantine an instruction is unmatched, so its cancel needed nobody.

## Fix

The ledger [goes by what its counterparty says](../lost-matches.md). The cancel of a trade that is matched there is only recorded, and is passed on when the match is made again.

## Test

`RebuildOpenMatchesTest.aCancelThatIsSentAgainStillNeedsTheOtherSide`, and the test after it.
