# A seller counts the accounts of a block

## Found by

A tester of privacy.

## How it showed

A purchase from 1,000 small accounts did not match within the tolerance. By amending its amount, the seller found the size of the largest share.

## Cause

The largest allocation absorbed the whole difference, so a block took no amount that would empty it.

## Fix

Any amount within the tolerance matches. If the largest allocation cannot absorb the difference, all share it in proportion, and one that comes to nothing pays nothing.

## Test

`MatchingTest.aBlockOfSmallAllocationsMatchesWhateverOneAccountWould`.
