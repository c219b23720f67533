# Old books reached the position of a lost bookmark, and passed

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

A ledger changed leader, confirmed a move, and went back to a snapshot from before both. While its parent was out of reach it elected the same term again, and a timer ran. The bookmark then passed, and the ledger served without the move.

## Cause

A bookmark bore the log's time to tell two histories apart. That works only until the old books let time pass.

## Fix

Every start of a whole group logs a random number, which names the history from there on. A bookmark bears that number in place of the time. The books remember their last 1,024 starts.

To skip terms at every start would also have worked, in all but rare cases. But disks that were only tried would then outrank the right ones and the keeper's run.

## Test

`BookmarksTest.oldBooksThatReachTheSamePositionAgainDoNotPassForTheLostOnes`, and `NAMES_HISTORY` in `model/bookmark.pml`.
