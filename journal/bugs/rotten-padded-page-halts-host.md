# A rotten page of postings with long padding halted its host

## Found by

A check of the second fixes to marks and clocks, in one run with no control.

## How it showed

Three bytes rotted in a new page that ended in 125 bytes of padding. The process exited 70, and lost nothing.

## Cause

[The read-back](bad-postings-page-halts-host.md) took 64 zeros for a write that the disk lost.

## Fix

The shelf notes how many runs of 64 zeros each new page of postings had when it was written. Only a page that reads back with more is a lost write.

## Test

`DiskShelfTest.aPageOfPostingsThatHasRottedAndEndsInPaddingIsNotALostWrite`, and `zerosThatRunOnIntoThePaddingAreALostWrite` for the other side.

## Cost

A map entry for each padded page until the next sync of history.
