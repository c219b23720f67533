# A rebuilt party lists a market claim that its counterparty does not

## Found by

The design of [market claims](../market-claims.md), which left it open.

## How it showed

A seller issues an undated ticket after a record time, and the trade settles, so neither party lists a claim. The seller then loses that trade and claims it. It now lists a market claim as in doubt, and the buyer lists none.

## Why it is open

The time at which the ticket was issued was lost with the books. No fix has been built.

## Test

`KnownDividendIssuesTest.aRebuiltPartyListsTheSameMarketClaimsAsItsCounterparty` is expected to fail.
