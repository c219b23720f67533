# A closed child that is switched off holds up every later rebuild

## Found by

A tester's scripts, `runbooks/closed-child-keeps-rebuild-open` and `runbooks/closed-child-stops-others-dividends`.

## How it showed

A parent was rebuilt from a backup that had the closing. `next-step` asked for the child for good, and `suspense` could not be cleared. Under a root, every institution that was rebuilt later kept its old instructions `pending`, and its dividends unpaid.

## Cause

Every link made a witness, and only its answer ended one. A root answers no search while a witness is absent.

## Fix

A closed child that has said nothing is gone: it is still asked, and the evidence is kept for it, but nothing waits for it. The closing may have been undone in the lost span, so a ledger that decides trades goes on only after `excuse`. If any evidence names the child, it is no longer closed.

`close` now takes an absent child at a root or an institution too, which covers a backup from before the closing. `next-step` and `recover` offer `excuse` to restored books that wait for a closed child.

## Cost

An operator who had resumed the child, and excuses it all the same, can have one attempt refunded that only that child saw settle.

## Test

`RebuildClosedChildTest`, and `OutageTest.restoredBooksNeedNoRebuildToGoOnWithoutAClosedChild`.
