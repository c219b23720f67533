# A large local network stands still while its heaps grow

## Found by

[The trace of the tail](../the-tail.md). Two [auctions at full size](../long-pauses-and-fair-lines.md#at-full-size) had earlier shown pauses of 1.2 s, and a thousand elections.

## How it showed

An auction of 420,000 fills ran on 190 ledgers and nine cores, with first heaps of 2.5 GB. The three nodes' longest pauses were 296, 483 and 347 ms. Each was the end of a marking, and grew the heap by 700 to 900 MB.

## Cause

At that pause G1 grows the heap until 40% of it is free, and it counts the garbage that it is about to collect as used. A large network's nodes touch new heap at once, which takes half a second for each gigabyte.

## Fix

Those nodes ask for 20%, which still leaves room for the young generation. In the same auction the longest pauses were then 97, 99 and 92 ms. That is one run each, and both had elections: 20 before and 28 after. It was not timed at full size.

## Cost

A heap that is nearly full is marked more often: those nodes paused 231 times against 199, though for 13% less time in all.

## What is left

G1 also grows a heap when pauses take much of the time, and sooner the further it is from its limit. One that began at 4 GB of 34 did so once, in a pause of 412 ms.

## Test

`PackingTest.aHeapThatIsTouchedAsItGrowsKeepsLittleFree` holds the option. `experiments/tail/trace` keeps the collectors' logs.
