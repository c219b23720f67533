# A look-up waited four seconds twice

## Found by

A check of the fixes to confirmation, deadlines and restores. No release had it.

## How it showed

With its parents cut off, and its peers paused 3.5 s in, a follower answered a look-up `not_fresh` after 8 s.

## Cause

The wait for [a majority's digest](../confirming-the-books.md) began a new timeout, and was for the newest books, though the answer had been read four seconds before.

## Fix

A look-up has its first read confirmed at once, and gives that with no further wait. Any other reply gets what its barrier left of the four seconds, and at least 250 ms. The reads inside an upload still have a timeout each.

## Test

`UnconfirmedBooksTest.aLookUpThatNoParentAnswersGivesWhatWasConfirmed` and `aReadThatWaitedLongForItsBarrierDoesNotWaitAsLongAgain`.
