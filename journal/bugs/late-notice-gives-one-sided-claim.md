# A buyer that heard late of an action left its seller a false claim

## Found by

A tester's script, `claims3/late-notice-gives-one-sided-claim`.

## How it showed

A buyer was cut off from the depository from before an announcement, and took an undated sale by name after the record time. The seller listed a claim of 250.00, not in doubt, and the buyer none. None was due.

## Cause

`Naming.struckToTell` leaves the time of the match out of a `TAKE` unless the taker knows of an action. `Naming.strike` then has the issuer go by its own arrival. A taker that runs 0.6.0 tells no time either.

## Fix

**None. It is open,** and neither way has been tried. Always sending the time costs every pair's channel some of its rate. An issuer that is told nothing after a record time could list the trade as in doubt, but would be alone in that.

## Test

`MarketClaimTest.aBuyerThatHasNotHeardOfTheActionLeavesItsSellerNoFalseClaim` is expected to fail.
