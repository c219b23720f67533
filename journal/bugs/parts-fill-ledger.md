# Parts took a ledger past its memory limit

## Found by

A tester's script, `core2/parts-fill-ledger`.

## How it showed

Turning parts on took a ledger from 58% of its limit to 106%, and it refused the move that would have funded those trades.

## Cause

A trade in parts counts 2,000 bytes more, and nothing looked for that room.

## Fix

The room counts from the offer, and a ledger offers none from 85% of its limit.

## Test

`PartialSettlementTest.partsLeaveRoomForTheMoveThatFundsThem`.

## Cost

A ledger that full keeps its further trades whole.
