# Old postings rotted unseen

## Found by

A reading of the history's design.

## How it showed

In a test, a flipped bit in an old page was still there after ten minutes, as it would be for good. A start with a whole file missing could be vouched for.

## Cause

A page was checked only when it was read, or if it was among the newest at a start. So it could rot on each disk in turn until no copy was left.

## Fix

`Scrub` reads every page at least once a day, off the loop, and has a bad one replaced from a peer. A start checks that every file of history is there at its full length, and doubts the disk if not. A page that only an absent peer has no longer holds up the mending of others.

## Test

`HistoryOnDiskTest.aPageThatRotsAndThatNobodyReadsIsFoundAndReplaced`, and the three tests after it.

## Cost

Each replica reads 16 pages of each tape a minute, or all of it in a day if that is more.
