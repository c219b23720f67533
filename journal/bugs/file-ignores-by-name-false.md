# A row that said `by_name` false was matched by name

## Found by

A tester of the clients, on real processes, before it was released.

## How it showed

A payment that had lost its ticket paid a receipt by name. As JSON, the same fields were refused.

## Cause

A row is rewritten in its plainest spelling, which left a false flag out. A taker with a counterparty and no ticket then goes by name.

## Fix

`FileRules.plainest` keeps the flag wherever it changes the meaning.

## Test

`FilesByNameTest.aRowThatSaysItIsNotByNameStaysSo`.
