# A root whose old books ran on drops a transfer

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A cash root with no keeper went back with its whole machines, and ran for 15 s before it was rebuilt. Its bank was lost too. A payment that both parties had booked was dropped, and the bank suspended both with `child_differs`.

## Cause

A word with no seal counts only if its cut-off is later than the books' time, or an old payment could be booked twice. Books that ran on have a time that is later than their loss. For the same reason the rebuild names too short a lost span.

## Fix

The leader searches its own journal, beside the loop, for each attempt that a neighbour names with an earlier cut-off, and logs which it found (`Recollection`). Nothing is concluded about such an attempt until then. That covers open locks and the other root's word too.
An attempt that is older than the journal still counts as booked.

| Option | Why not |
|---|---|
| Keep the used attempts across each gap in the log | Every restart is such a gap, and nothing says which to keep |
| The latest cut-off that each link has settled | It leaves ten seconds in doubt, around the very moment of the loss |
| Search the journal in the entry | It may be a day long, and a rotten page would halt the replica |

A ledger also notes when each link last brought a message. If it was serving when its rebuild began, the lost span begins when it last heard a child that is ahead.

## Test

In `RebuildLateWordsTest`: `aRootWhoseOldBooksRanOnTakesALostCustodiansWordOfADelivery`, `butNotOfOneThatThoseBooksHave` and `theLostSpanOfBooksThatRanOnBeginsWhereTheyWentBackTo`. `LostBooks` draws the case again.
