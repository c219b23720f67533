# Liens of blocks exhausted the heap

## Found by

A check of bounds.

## How it showed

One batch funded 300 blocks of 1,000 allocations that had a priority. With 56 MiB of 120 counted, two replicas ran out of heap, and again on replay.

## Cause

A lien opened a whole waiting line, of over 1 KB, for each allocation. Nothing of it was counted.

## Fix

Liens are [kept apart from the lines](../reservations.md), in about 150 bytes an account. An instruction is charged for its lien when it is accepted with a priority, or given one, and either can be refused.

## Test

`MeasuredHeapTest.blocksWithLiens` and `MemoryLimitTest.aPriorityIsRefusedIfThereIsNoRoomForItsLien`.

## Cost

A block with a priority counts nearly twice as much. A ledger at its limit answers 429 to raising a priority from 0.
