# A lull that was over cost a buyer its priority

## Found by

A check of [lulls](../../docs/integrate/liquidity.md#who-gets-funds). No release had it.

## How it showed

A lull's caller, and everybody else on its account, had been cancelled. One batch then had a purchase of priority 9 and a payment of priority 0, each for the whole account. Priority 0 settled, and priority 9 expired.

## Cause

Bids stay off for 5 s, whatever becomes of the caller. A buyer that starts where nobody waits takes no lien, since its bid keeps its cash. This one had neither.

## Fix

A buyer with a priority that may not bid takes the lien of one that has asked for its counterparty.

One that drops its bid because the securities route [has the longer queue](../../docs/internals/overload.md#lag) still starts with no lien where nobody waits, as a seller does.

## Test

`RightOfWayTest.aBuyerThatMayNotBidKeepsItsCashFromALowerPriority`.

## Cost

If its seller is absent, it holds lower priorities up for 1.75 s, where its bid would have for 250 ms and a round trip.
