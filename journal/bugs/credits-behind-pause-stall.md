# Credits behind a pause held the loop

## Found by

A check of bounds.

## How it showed

One sale paused, with 64 blocks behind it. After a batch of 1,000 moves to that account, no write was acknowledged for 22 s.

## Cause

Each credit asked the next 64 in line for their deadlines, and each answer decoded a whole block.

## Fix

The waiting room asks `Instructions`, which reads a party's row and has no way to decode an order.

## Test

`BoundedWorkTest.creditsBehindAPauseDecodeNoBlock`.
