# A sese.023 with another trade id passes as a copy

## Found by

Our own reading.

## How it showed

A second sese.023 has the `TxId` and terms of the first, but another `TradId`. It is answered as accepted, with the first `TradId`, and only one trade exists.

## Cause

A copy was known by its reference and terms, and `TradId` is only a description.

## Fix

An instruction is no copy if both it and the first state a `TradId`, or both a `UnqTxIdr`, and they differ. The rest of a description is not compared, since a later release may read the same message more fully.

A pool's messages are still known by their terms alone. To compare them would read the block for each copy.

## Test

`TradeIdTest`. `PoolsTest.aPartWithAnotherTradeIdIsNoCopy` shows what is still open, and is expected to fail.

[A copy of an earlier version](other-trade-id-after-a-change.md) is not compared either.
