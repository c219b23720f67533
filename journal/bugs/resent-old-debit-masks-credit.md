# An older debit let a resent batch run out of order

## Found by

A check of clients.

## How it showed

A batch held `pay` out of an account, `fill` into it, and a repeat of an older move out of it. The first copy refused `pay`. The resent copy booked it, with what `fill` had brought.

## Cause

[`ResentMoves`](resent-batch-runs-out-of-order.md) took every booked move for one that this batch had booked, so the older debit cancelled the credit.

## Fix

The booked moves behind a place are added up in the order of their event numbers, and a debit offsets only credits that came before it.

## Test

`RefusedMeansNotDoneTest.anOlderDebitThatABatchRepeatsHidesNoCredit`. The test after it shows that a later debit still counts.

## Cost

A resent copy leaves a move in doubt in a few more cases: when it needs funds that a move behind it brought back after a debit.
Each unbooked move now adds up those behind it on its account, which is at most 250,000 additions for a resent batch of 1,000. That was not timed.
