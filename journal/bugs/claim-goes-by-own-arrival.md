# Only the side that instructed first listed a market claim

## Found by

Testers' scripts, `payouts/claim-goes-by-own-arrival` and `mixed/market-claim-at-one-party`.

## How it showed

The seller listed a claim, and a buyer that had instructed or amended after the record time did not.

## Cause

An undated trade was due from when this side's own instruction arrived.

## Fix

[Market claims](../market-claims.md) go by the time of the match. An undated ticket from before the record time is in doubt at both parties.

## Test

`MarketClaimTest.oneSideThatInstructsAfterTheRecordTimeLeavesNeitherAClaim` and `aTicketWithNoDateIsInDoubtOnlyIfItIsFromBeforeTheRecordTime`.

## Cost

See [the design](../market-claims.md#cost).
