# A worksheet moved shared cash to one account

## Found by

A tester of the clients.

## How it showed

After a correction of the quantity, one account paid for two.

## Cause

A row has no allocations, and its empty cash account meant the securities account.

## Fix

The row of any block has no account, so it is refused, and it says to use `amend`.

## Test

`ByNameTest.aWorksheetDoesNotMoveSharedCashToOneAccount`.
