# A payment with a priority never got its retry

## Found by

A check of the fixes to liens. No release had it.

## How it showed

A payment of priority 9 needed its account's whole balance, and its receiver came 25 s late. Small bids of priority 0 kept a little locked all the time, and the payment expired.

## Cause

A refused payer [skips a retry](absent-payments-starve-a-trade.md) while its funds are locked, and after 15 failures it had no lien to keep new locks out.

## Fix

A payer that skips a retry keeps a soft lien until its next. That stopped neither higher bids nor lower ones with a pass, as a check of that fix showed.
So one that has had no try for 1.75 s also calls a [lull](../../docs/integrate/liquidity.md#who-gets-funds), in which it looks again every 250 ms.

## Test

`AbsenceTest.aPaymentWhoseReceiverIsVeryLateStillGetsItsTryAmongLowerBids`. `BlindLocksTest.aPaymentWhoseReceiverIsVeryLateGetsItsTryAmongBidsOfItsOwnPriority`, and the two after it.

## Cost

That of [lulls](../liens-and-passes.md#lulls). On such an account, a payment whose receiver never comes can also hold lower priorities up for 4 s at a time.
