# A ruling never reached the depository

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

The cash root's operator ruled a trade settled while the depository was being rebuilt. The depository then dropped its shares.

## Cause

Its cut dropped the `DECIDED`. The cash root states only postings, and had none yet for that trade.

## Fix

It also states the trades whose amount it still lacks. That costs nothing.

## Test

`RebuildLateWordsTest.aRulingReachesADepositoryThatIsStillBeingRebuilt`, and `RULING_IS_TOLD` in `rebuild.pml`.
