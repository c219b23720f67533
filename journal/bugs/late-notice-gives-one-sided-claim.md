# A buyer that heard late of an action left its seller a false claim

## Found by

A tester's script, `claims3/late-notice-gives-one-sided-claim`.

## How it showed

A buyer was cut off from the depository from before an announcement, and took an undated sale by name after the record time. The seller listed a claim of 250.00, not in doubt, and the buyer none. None was due.

## Cause

`Naming.struckToTell` leaves the time of the match out of a `TAKE` unless the taker knows of an action. `Naming.strike` then had the issuer go by its own arrival. A taker that runs 0.6.0 tells no time either.

## Fix

An issuer that is told no time lists the trade as in doubt, if a record time lies between its own arrival and the `TAKE`'s. Otherwise it goes by the `TAKE`'s arrival, which is also right if it has yet to hear of the action itself.

It is alone in that doubt, so the two lists can still differ. Always sending the time would end that, but [costs a full channel too much](../market-claims.md#what-lost).

## Test

`MarketClaimTest.aBuyerThatHasNotHeardOfTheActionLeavesItsSellersClaimInDoubt`.

The test after it shows what is still open, and is expected to fail. So does the script, which allows no claim at all.
