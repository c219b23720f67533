# One pair of crossed twins let many different ids match

## Found by

A review of 0.5.0, on real processes.

## How it showed

Purchase A and sale B each matched an instruction with no id. Five sales under id A then settled against five purchases under id B. Nobody had instructed the other sides of four.

## Cause

[A crossing](../crossed-twins.md) was used up only when the seller confirmed. Every purchase that chose its ticket within that round trip found it unused.

## Fix

While a TAKE that would use up a crossing awaits its answer, no two ids match by that crossing. The others look again, so one of them has it if the TAKE fails.
The count of such TAKEs is worked out from the listings, so the books store nothing new.

| Option | Why not |
|---|---|
| Remove the crossing as the TAKE leaves, and put it back on failure | The books must store what to put back, and the other fills would have stopped looking |
| Never match two ids | Crossed twins would expire again |

## Test

`NamesakeTest.onePairOfCrossedTwinsLetsOnlyOnePairOfFillsMatch`, which matched four before the fix, and `anotherFillHasTheCrossingIfTheFirstIsCancelledBeforeItsAnswer`.
