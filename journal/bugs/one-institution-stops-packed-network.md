# One full ledger stopped the others in its process

## Found by

A check of the fixes to liens and memory. In 0.2.0 that process would have gone on until its heap ran out.

## How it showed

One institution opened 711,000 accounts, until it got 429. The other ledgers in its processes, which had no memory limit either, then refused new work too, for good.

## Cause

[A process that was short](uncounted-memory.md) squeezed every ledger that had no limit, and not only the one that filled it. One threshold served for accounts, instructions and EXPECTs, so accounts left no room to trade in, and a parent refused the trades that its children had accepted.

## Fix

A ledger is charged its own memory and four fifths of the others'. So the largest reaches each threshold first. A `Squeeze` now says what to refuse: accounts from 85%, instructions from 95%, and children's EXPECTs only from 100%. An index is charged half of the others', since it grows by whole tables.

The next check then filled a ledger with sales for one date. On that date it grew by 7 MB, as did two parents, and all were refused again. So no ledger now counts against the others as more than 85% of the room.

We first thought of giving each ledger whatever the others leave. A squeeze takes a log entry to act, so a fast filler overshoots, and would then leave the others nothing.

## Test

`ProcessMemoryTest`, the three squeezes of `MemoryLimitTest`, and `ShortOfMemoryTest` on real processes.

## Cost

A ledger that is alone and has no limit is refused at 85% and 95% of what its heap holds, and no longer at 100%. Many that fill a heap evenly may together count a quarter more than it holds by the rule, which comes out of the margin for copies. Beside one that has overshot, it may be two fifths more. If the others alone count that much, even a small ledger is refused.
