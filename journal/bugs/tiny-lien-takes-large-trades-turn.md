# A tiny lien takes a large payment's turn

## Found by

A check of the fixes to liens. It came with [passes](../liens-and-passes.md), and no release had it.

## How it showed

A ready payment needed its account's whole balance, from which small bids with absent sellers kept a little locked. Alone it got a turn and settled.
With a payment of one unit and priority 1 every 10 s, whose receiver was on hold, it expired.

## Cause

A covered waiter that weak liens hold back gets a pass, and no turn. A pass needs the funds unlocked, and only refused payers make way for it. Bids do not.

## Fix

A waiter whose pass is due, and which locks keep out, calls a [lull](../../docs/integrate/liquidity.md#who-gets-funds). Buyers then ask without bidding, and payers wait.

## Test

`BlindLocksTest.aTinyLienDoesNotTakeALargePaymentsTurnAmongBids`, and the seeded streams in that class.

## Cost

That of [lulls](../liens-and-passes.md#lulls).
