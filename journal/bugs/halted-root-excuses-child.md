# A root that had lost work served without a rebuild

## Found by

The simulator, as seed 8411047 at `f7c1955e`.

## How it showed

The depository refunded a transfer that it had settled, and a debit that nobody claimed was left in suspense.

## Cause

It came back from a keeper that was behind, and logged that a child was ahead just before it halted. When the operator accepted the loss, that counted as a dispute which a backup had already had, and such a child is not waited for.

## Fix

Books that were halted forget those comparisons, and ask every neighbour afresh. A dispute that really was older now costs a rebuild.

## Test

`RebuildTest.aChildThatIsAheadOfHaltedBooksIsNotTakenForAnOldDispute`.
