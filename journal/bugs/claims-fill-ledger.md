# Market claims filled a ledger, and slowed its blocks

## Found by

Testers' scripts, `limits/claims-fill-ledger` and `limits/dividend-slows-blocks`.

## How it showed

250 late blocks took a ledger past its memory limit, so it refused trades and could not pay the dividend. Blocks that owed no claim stopped its writes for up to 28 s.

## Cause

Each account's posting decoded the whole order, and added 512 bytes to the heap.

## Fix

[Market claims](../market-claims.md) are judged once for each trade, and kept on disk.

## Test

`MarketClaimTest.aBlockHasThePlainTradesTotalAndTakesNoHeap`.

## Cost

See [the design](../market-claims.md#cost).
