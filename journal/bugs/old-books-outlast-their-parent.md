# Old books refund a settled lock once their parent is rebuilt

## Found by

A review of [the fix for seed 9800817](three-seeds-after-losses.md), before the release of 0.6.0.

## How it showed

A custodian passed a seller's lock up, the trade settled, and the custodian's machines went back to before the lock. The depository was lost too, and was rebuilt first.
The custodian then refunded the lock. The seller ended `irregular`, with its cash and its shares, and the depository raised `child_differs`.

## Cause

The custodian was waiting for its parent to show that nothing was lost. The parent's request for testimony ended that wait, though it showed nothing.

## Fix

Books that hold back a refund for that parent now fall behind when it asks, and the two are rebuilt together. Right books do so too, if a child's lock came in the first seconds of their wait.

It is still open if the child sends its lock again only after the parent has asked. The custodian then has no sign that its books are old.
Every ledger that is waiting for a lost parent could fall behind. That should close it, but would force a rebuild on all the right books that restarted in the same outage. It has not been tried.

## Test

`OldBooksRefusalsTest.norIfTheParentIsLostToo`. `norIfTheChildIsAwayUntilThatParentIsRebuilt` is expected to fail.
