# A control that came first stranded a trade's legs

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A fund's purchase was refused as `reference_controlled`, and its legs stayed in its parent's suspense.

## Cause

A control was still being retried when the fund was rebuilt. It found no instruction, and so used up the reference.

## Fix

While legs may be above, such an instruction is let in and cancelled at once. It can take its legs, and do nothing else.

## Test

`RebuildSearchesTest.aCancelThatComesAheadOfItsInstructionLeavesNoLegStranded`.
