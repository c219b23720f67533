# A rebuilt bank differs from its parent

## Found by

The simulator, in one of `LostBooks`' seeds 1 to 500 at `71504c66`. It is seed 162, and the other 499 pass.

## How it showed

After its rebuild, a cash bank fell behind again with `omnibus_mismatch`. So its books and its parent's differ, which breaks promise 4.

## Cause

The cash root booked the same trades twice. It was rebuilt twice within a second, while the bank was still being rebuilt and passed on its client's postings both times.

A rebuild took every attempt whose cut-off is later than its books' time for unbooked, unless the venue remembered it. But a cut-off is some seconds after the settlement, and a rebuild starts with an empty venue. So for about ten seconds, rebuilt books did not know what they had just booked. A backup from those seconds had the same hole. A transfer was then paid again on the payer's word, and a trade was held until an operator ruled it settled. 0.5.0 has the fault too.

The second rebuild was needless. The root held back a refund while it waited for the other root, and [fell behind](old-books-outlast-their-parent.md) when that one asked.

## Fix

A rebuild asks its journal about every attempt that an earlier rebuild could have booked. All the rules that ask whether an attempt is booked go through that one test, in `Recollection`. The rule that made the root fall behind is gone.

## Test

`RebuildTwiceTest.aRootThatIsRebuiltAgainAtOnceDoesNotBookALostChildsWordTwice`, for a trade and for a transfer.
