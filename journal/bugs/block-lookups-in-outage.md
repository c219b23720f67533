# Look-ups of blocks filled the heap while a parent was away

## Found by

A check of bounds.

## How it showed

With a parent away for 3.5 s and 1,000 look-ups a second, a replica collected garbage for 10 to 18 s and answered nothing.

## Cause

Each look-up kept its decoded block while it waited for the parents, and no quota counted that. When the parent came back, all were decoded again outside the readers' turns.

## Fix

A request that is small now reads a block in an [abridged form](../abridged-blocks.md). A look-up waits with that, and decodes the whole order once, in a reader's turn.

## Test

`AbridgementTest` shows that a brief view is small, and `LookUpTest.aBlockIsAnsweredWhole` that the answer is not.
