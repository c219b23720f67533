# A trade that was claimed after a loss had no market claim

## Found by

A tester's script, `runbooks/rebuild-drops-market-claim`.

## How it showed

The rebuilt seller listed no claim, and its buyer still did.

## Cause

The trade was taken to be due from the time of its claim.

## Fix

[Market claims](../market-claims.md) go by the cut-off that settled the trade. One whose match was lost is listed as in doubt, unless its own terms decide it.

## Test

`DividendRebuildTest.aSaleThatIsClaimedAfterALossHasItsMarketClaimAgain`.

## Cost

A leg that an operator allocates, and no desk claims, has no instruction and so no market claim.
