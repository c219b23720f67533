# A market claim ignored the dates that the other side stated

## Found by

Testers' scripts, `payouts/claim-ignores-matched-dates` and `mixed/market-claim-at-one-party`.

## How it showed

A seller was told that it owed a dividend that was its own, and its buyer listed nothing.

## Cause

Each ledger read its own order, and not the match.

## Fix

[Market claims](../market-claims.md) go by the joint settlement date, and by the trade date that the `TAKE` note now carries.

## Test

`MarketClaimTest.aSettlementDateOfEitherSideCountsForBoth` and `soDoesATradeDate`.

## Cost

See [the design](../market-claims.md#cost).
