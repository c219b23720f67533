# Conflicts with a block's reference held the loop

## Found by

A check of bounds.

## How it showed

Ten batches of 1,000 moves, all under the reference of one block, kept a ledger from acknowledging any write for 7 s.

## Cause

Each repeat decoded the earlier order whole, inside the entry, to compare it.

## Fix

A request that is small now reads a block in an [abridged form](../abridged-blocks.md). For a comparison it keeps as many allocations as the request has, so the work is bounded by the request's own size and one pass over the stored names.

## It came back in part

`8a0ab5446` removed the rule that an open instruction of another weight is a conflict at once, since a reallocation changes the weight. The same ten batches then stopped writes for 2.3 s on idle cores, against 1.0 s under a plain sale's reference.
A move, an issue or a redemption is a conflict at once again. For a trade or a transfer, a ledger now keeps the brief order of each open block that has been named, so any number of conflicts, controls and look-ups decode it once. That needed no stored bit. A block that was gathered from a pool still costs a pass each time, since its list of messages is too large to keep twice.

## Test

`AbridgementTest.aConflictDoesNotDecodeTheBlock`, `aMoveUnderTheReferenceOfAnOpenBlockDoesNotReadItAtAll` and `onlyTheWholeBlockRepeatsIt`, and `StatedTermsTest.anOpenBlockIsDecodedOnceHoweverOftenItIsNamed`.
