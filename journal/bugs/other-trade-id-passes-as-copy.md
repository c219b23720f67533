# A sese.023 with another trade id passes as a copy

## Found by

Our own reading.

## How it showed

A second sese.023 has the `TxId` and terms of the first, but another `TradId`. It is answered as accepted, with the first `TradId`, and only one trade exists.

## Why it is open

A copy is known by its reference and terms, and `TradId` is only a description. No fix has been built.

## Test

`KnownIsoIssuesTest.anInstructionWithAnotherTradeIdIsNoCopy` is expected to fail.
