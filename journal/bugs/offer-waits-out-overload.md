# `offer` sent an overloaded batch again

## Found by

A check of clients, by reading.

## How it showed

`LedgerClient.offer` promises to return overloaded items at once. When a whole batch got 429, it sent the batch again for up to 30 seconds, and could then fail with no results.

## Cause

Only the results of single items were told from those of `instruct`. The call beneath waited out every 429.

## Fix

A 429 for the batch becomes the result of each of its items, and the next batch is offered. A batch with an unanswered copy is still sent again, since only that tells what became of it.

## Test

`ClientFailoverTest.anOfferReturnsTheItemsOfABatchThatIsPutOffWhole`.
