# A file for three funds held up their institution's own trades

Found by a tester of [trunks](../one-trunk.md).

## How it showed

A seller uploaded 24,000 held sales that named three funds. Meanwhile its funded trades with their institution expired.

## Cause

A trunk was one queue, and each busy pair kept 1,024 notes in it.

## Fix

A trunk's channel holds 1,024 notes however many pairs are busy, and circuits take turns to fill it. So a quiet pair waits as long as it would behind its own flood. Its trades with little time are refused as `overloaded`.
Half as many was tried first, and lost nine trades in `OverloadByNameTest.oneInWhichMostSellersAreAway`.

## Test

`TrunkTest.floodsForThreeFundsHoldUpNoOtherPair`.
