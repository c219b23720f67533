# Under four eyes, a long list of moves lost its order

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

The 1,001st move was judged ahead of the first, which funded it.

## Cause

The Java client took `after` from the last receipt, and a move that awaits approval has none.

## Fix

It takes the reference from the request.

## Test

`ConsoleApprovalsTest.aListOfMovesKeepsItsOrderFromOneBatchToTheNext`.
