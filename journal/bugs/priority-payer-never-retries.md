# A payment with a priority never got its retry

## Found by

The tester of the fixes to liens. No release had it.

## How it showed

A payment of priority 9 needed its account's whole balance, and its receiver came 25 s late. Small bids of priority 0 kept a little locked all the time, and the payment expired.

## Cause

A refused payer [skips a retry](absent-payments-starve-a-trade.md) while its funds are locked, and after 15 failures it had no lien to keep new locks out.

## Fix

A payer that skips a retry keeps a soft lien until its next. Bids of a higher priority can still do the same. So can lower ones that are about to expire, which pass a soft lien, as the tester of this fix showed.

## Test

`AbsenceTest.aPaymentWhoseReceiverIsVeryLateStillGetsItsTryAmongLowerBids`. `KnownWaitsTest.aPaymentWhoseReceiverIsVeryLateGetsItsTryAmongBidsOfItsOwnPriority` passes too, and the two after it are expected to fail.

## Cost

On such an account, a payment whose receiver never comes holds lower priorities up for 4 s at a time.
