# Abridged blocks

## The problem

A block has up to 2,000 allocations, and is half a megabyte once decoded. A cancel, a repeat or a look-up that names it is a few dozen bytes. So small requests could
[exhaust the heap](bugs/block-cancels-kill-replicas.md), [hold the loop](bugs/conflicts-with-block-hold-loop.md) or [pile up](bugs/block-lookups-in-outage.md).
What they need of the order is its sums, whether a desk may see it, and whether it equals another.

## Options

| Option | Verdict |
|---|---|
| Keep the stored bytes in each result | Each control of a finished block reads its own copy from history, so the heap still fills |
| Compare stored bytes | They omit the ticket, and 0.1.0 encoded orders differently |
| A result with no order, and a summary beside it | Needs a second form of every view, and of the access check |
| Collapse each leg to one allocation | The collapsed order could equal a real request, which would then pass for a repeat. It also loses which desks may see it |
| Keep the first few allocations, and one more for the rest | Chosen |

The extra allocation has the rest's sum, and the account that shares least with the first. Whatever group holds those two holds them all, so every check of a sub-tree gives the same answer.
An abridged leg is longer than any leg of the request that it is compared with, so the two are never equal by accident. No stored format changes.

The stored names are still passed over once, and a finished block's pages are still read, which took 3.4 s for 10,000 conflicts on a busy machine. So the last 64 blocks that were found are kept abridged.

## What we got wrong

The first form made a string of each name, and compared them letter by letter. With names of 170 letters that cost more than decoding had: 10,000 conflicts held the loop for 18 s,
against 7. Names now stay where they lie and are compared as bytes, and an open instruction of another weight is a conflict at once.
