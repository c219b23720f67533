# Retries of block payments held the loop

## Found by

A check of bounds.

## How it showed

About 300 funded block payments with a priority retried for a receiver that was on hold. No write was acknowledged for 21 to 44 s.

## Cause

Each retry dropped and took 1,000 liens several times, each with a review. Retries had no pace, so once a round took longer than the back-off, all were due in every entry.

## Fix

A retry drops its lien once and takes it once. Retries, dates, crowds and the end of a stall are paced by weight, and retries never catch up after a long entry. A party that rests keeps its expiry's timer, so the pace cannot make it late.

## Test

`BoundedWorkTest.andRetriesThatALongEntryHasMadeDueTogether`, and the two before it.

## Cost

A ledger retries at most 50,000 instructions a second, or 500 of the largest blocks.
