# A payer near its deadline gives way early

## Found by

The [model of contests](../liens-and-passes.md#searching), in 3 of 7,000 fresh seeds.

## How it showed

In seed 21107 a payment of priority 3 had no receiver, and under 4 s left. A payment of priority 0, in no hurry, took its funds after 19.6 s, where the model demands 20. The higher one's receiver never came, so it lost nothing.

## Cause

From reading: a payer's patience is counted in refunds, 15 of them, and not in seconds. Its rests get shorter as its expiry nears, so the fifteenth comes sooner. The model allows for that only in the last 1.5 s.

## Fix

With [one allocator](../one-allocator.md) a payer's patience is a time, stored from its first refund, and it has one last try as that ends. It is now 1.75 s, as for a trade.

## Test

`BlindLocksTest.aPaymentNearItsDeadlineKeepsItsFundsAsLongAsAnyOther`.
