# A file for three funds held up their institution's own trades

Found by a tester of [trunks](../one-trunk.md).

## How it showed

A seller uploaded 24,000 held sales that named three funds. Meanwhile its funded trades with their institution expired.

## Cause

A trunk was one queue, and each busy pair kept 1,024 notes in it.

## Fix

A parcel gets its place in the trunk only when a box is there for it, and circuits take turns. So a quiet pair waits for one parcel of each busy pair.

| Tried | Notes ahead of the quiet pair's |
|---|---|
| The channel holds two round trips' worth, and circuits take turns to fill it. That lost nine trades in `OverloadByNameTest.oneInWhichMostSellersAreAway` | Under 600 |
| It holds 1,024. Trades with little time were then refused as `overloaded` | Under 1,100 |
| **It has 1,024 under way, and only one that waits** | Under 20 |

**Still open:** with round trips of 400 ms, the quiet pair's trades with 11 s to go are refused as `overloaded`. From reading, admission still counts the whole trunk's backlog and lag as that pair's.

## Test

`TrunkTest.floodsForThreeFundsHoldUpNoOtherPair`. `norDoTheyGetItsUrgentTradesRefused` is expected to fail.
