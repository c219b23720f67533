# A root booked a settlement twice

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A rebuilt custodian differed from its parent, which the new comparison showed.

## Cause

Its parent had shown the root a posting from its own journal, and later passed up the same one as its child's word. The root had forgotten booking it.

## Fix

A rebuilt ledger remembers what it has booked for a child until everything below that child has answered. That keeps more on the heap meanwhile.

## Test

`RebuildLateWordsTest.whatACustodianHasShownAndThenPassesOnIsBookedOnce`.
