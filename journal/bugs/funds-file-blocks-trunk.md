# A file for three funds held up their institution's own trades

Found by a tester of [trunks](../one-trunk.md).

## How it showed

A seller uploaded 24,000 held sales that named three funds. Meanwhile its funded trades with their institution expired.

## Cause

A trunk was one queue, and each busy pair kept 1,024 notes in it.

## Fix

A trunk's channel takes only two round trips' worth, and circuits take turns to fill it. A quiet pair can still wait for those two round trips. In the tester's script none now expires, but seven of eight trades with 11 s to go are refused as `overloaded`.

## Test

`TrunkTest.floodsForThreeFundsHoldUpNoOtherPair`.
