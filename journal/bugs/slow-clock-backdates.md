# One slow clock backdated a posting

## Found by

A check of clocks.

## How it showed

A move that arrived during a hand-over to the slow replica was dated 7 s before it was sent.

## Cause

A new leader knew no clock but its own and the first follower's, and took the slower.

## Fix

Appends carry the agreed time. Each replica carries it forward, and a leader counts it in place of each clock that it has not heard. The result always lies between two real readings, so an old error cannot outlive the clocks that made it.

## Test

`LogTimeTest.oneWrongClockMovesNothingAsItTakesOverWithAnotherSilent`.

## Cost

An append is 12 to 20 bytes longer, and packets have version 3.
