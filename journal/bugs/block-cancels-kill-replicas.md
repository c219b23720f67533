# Cancels of blocks exhausted the heap, and again at every replay

## Found by

A check of bounds.

## How it showed

One trader pipelined 4,000 cancels of 50 held blocks. Two replicas ran out of heap, and did so again each time that they replayed the entry.

## Cause

Each control's result held the whole decoded block, half a megabyte, and an entry keeps all its results. An entry is bounded by its own bytes, and a cancel has very few.

## Fix

A request that is small now reads a block in an [abridged form](../abridged-blocks.md). A control's result holds only that. The server fetches the whole order when it writes the answer, under the credential's quota.

## Test

`AbridgementTest.aControlsResultDoesNotHoldTheBlock`, and `LookUpTest.aBlockIsAnsweredWhole`.

## Cost

A second look-up for each control of a block.
