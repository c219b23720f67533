# After a change, a message with another trade id still passes as a copy

## Found by

A tester's script, `mixed/other-trade-id-after-a-change`.

## How it showed

An instruction was reallocated, or amended. A second sese.023 then came with the first version's `TxId` and terms, and another `TradId`. It got `AckdAccptd`, and no second trade exists. With no change between them it is rejected.

## Cause

`References` hands such a message to `Reallocations` or `Amendments` before it makes [the comparison of trade ids](other-trade-id-passes-as-copy.md).

## Fix

None yet. The ids must be compared for a copy of an earlier version too.

## Test

Only the script, which is in `finds/`.
