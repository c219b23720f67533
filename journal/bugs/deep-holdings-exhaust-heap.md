# Deep holdings exhausted the heap

## Found by

A check of bounds.

## How it showed

400 funds, each with one leaf five levels down, received 3,100 securities. With 67 MiB of 120 counted, two replicas ran out of heap, and again on replay.

## Cause

Every large group kept a running sum, and over a single leaf each of the four was as large as the leaf's own table. None was counted, and none can be, because each replica's salt picks them.

## Fix

A group keeps its sum only while its accounts have 16 rows for each row of the sum, and drops it below 8. So all sums together have at most half as many rows as the accounts. The whole ledger's total, which all replicas share, is now counted.

## Test

`MeasuredHeapTest.holdingsFiveLevelsDeep`.

## Cost

Such a group is summed when it is read, so a page of groups may end sooner.
