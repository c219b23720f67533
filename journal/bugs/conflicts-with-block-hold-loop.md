# Conflicts with a block's reference held the loop

## Found by

A check of bounds.

## How it showed

Ten batches of 1,000 moves, all under the reference of one block, kept a ledger from acknowledging any write for 7 s.

## Cause

Each repeat decoded the earlier order whole, inside the entry, to compare it.

## Fix

A request that is small now reads a block in an [abridged form](../abridged-blocks.md). For a comparison it keeps as many allocations as the request has, so the work is bounded by the request's own size and one pass over the stored names.

## Test

`AbridgementTest.aConflictDoesNotDecodeTheBlock` and `onlyTheWholeBlockRepeatsIt`.
