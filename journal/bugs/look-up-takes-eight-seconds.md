# A look-up took nearly twice its 4 s

## Found by

A check of the core.

## How it showed

With a parent cut off and the ledger's own followers paused for 3 s, the look-up of a `pending` sale took 7.2 to 7.4 s.

## Cause

A look-up is two fresh reads in turn, one of its own ledger and one that asks above. Each had its own 4 s.

## Fix

The second gets only the time that the first left over. When that ends, the look-up answers as it does when the parent is silent.

## Test

`MisleadingAnswersTest.theTwoReadsOfALookUpShareOneDeadline`.
