# Nothing matches once each desk has sent 20,000 purchases

## Found by

A tester of matching by name.

## How it showed

Two desks sent their purchases before their sales. All 80,000 instructions stayed unmatched, and a new trade between them expired.

## Cause

Buyers' offers, which are only advice, used up the pair's limit. The tickets that would have freed it waited behind it.

## Fix

[Room for allegements](../room-for-allegements.md) is now the receiver's to judge, and it always takes an offer that it has a use for.

## Test

`FullTablesTest.purchasesThatComeFirstLeaveRoomForSales`.
