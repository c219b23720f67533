# New payments of a higher priority starve a lower one

## Found by

The seeded streams that were written to test [lulls](../liens-and-passes.md#lulls).

## How it showed

A covered purchase needed its account's whole balance. Eight new payments a second, of one unit and a higher priority, had absent receivers over hops of 20 ms. The purchase expired.
Of 72 cases with such a stream, 9 ended so: six purchases, and three payments whose receivers came late.

## Cause

A higher priority goes first until it has been refused ten times, which takes 2 s. In such a stream there is always one that has not, and its lock is in the way.

## Fix

We first tried making a higher payer wait for a lull after its first refund. All 72 cases then settled, but in contest 1149 a payment of priority 0 took the funds of a ready one of priority 8.

[One allocator](../one-allocator.md) fixed it. Absentees on an account share one patience. Once that is spent, a new payment of any priority has two tries and keeps nothing between them, so the lower instruction finds a gap.
A stream so dense that first tries always overlap would still keep it out, and should: any of them may settle.

## Test

`BlindLocksTest.aPurchaseOfTheWholeAccountSettlesAmongEverNewPaymentsThatOutrankIt`. `aHigherPaymentThatOutranItsReceiverDoesNotMakeWay` guards against the first fix.
