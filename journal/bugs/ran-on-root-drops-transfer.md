# A root whose old books ran on drops a transfer

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A cash root with no keeper went back with its whole machines, and ran for 15 s before it was rebuilt. Its bank was lost too. A payment that both parties had booked was dropped, and the bank suspended both with `child_differs`.

## Cause

A word with no seal counts only if its cut-off is later than the books' time, or an old payment could be booked twice. Books that ran on have a time that is later than their loss. For the same reason the rebuild names too short a lost span.

## Fix

**Open.** Nothing records [when such books went back](old-directories-unnoticed.md). The root would have to search its own journal for each such word. The simulator no longer draws this case.

## Test

`RebuildLateWordsTest.aRootWhoseOldBooksRanOnTakesALostCustodiansWordOfADelivery` is expected to fail.
