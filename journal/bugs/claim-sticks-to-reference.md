# Two trades under one reference shared a market claim

## Found by

A tester's script, `payouts/claim-sticks-to-reference`.

## How it showed

Owing 250 and being owed 100 was listed as being owed 350.

## Cause

Claims were keyed by reference, which is free again after a day.

## Fix

[Market claims](../market-claims.md) are keyed by the event of the trade's outcome, and are never merged.

## Test

`MarketClaimTest.aReferenceThatIsUsedAgainHasItsOwnClaim`.

## Cost

See [the design](../market-claims.md#cost).
