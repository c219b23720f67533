# The Java client booked a list of moves out of order

## Found by

A check of clients, by reading the code.

## How it showed

A list had 1,001 moves out of an account that covered 1,000. The ledger was full for the first batch and had room for the second. The last move was booked, and the one before it was refused. Redemptions did the same.

## Cause

`BatchCall` sent overloaded items again only after the whole list.

## Fix

For moves and redemptions, later batches wait for the items that are sent again. An item is not sent again once one behind it has a result from the books.
Instructions may still overtake: a ledger puts off sales one by one, and purchases must not wait behind them.

## Test

`OverloadedListTest`.

## Cost

If the ledger stays full, the rest of the list comes back `overloaded` without being sent. An overloaded move before a repeat of a booked one is left to the caller, since the repeat may be the work of an unanswered copy.
