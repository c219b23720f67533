# Four listings of locks exhausted the heap

## Found by

A check of bounds.

## How it showed

With 600 blocks locked, four `locks?all=true` killed the replica.

## Cause

Each listing built a row, a path and an entry of a sorted map for every allocation.

## Fix

A whole listing keeps a few bytes for each allocation and one path for each account. It is sorted off the loop, and each row is made as it is written.

## Test

`LockListingTest.aWholeListingHoldsLittleForEachAllocation`.
