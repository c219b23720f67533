# Every page of a camt.054 has the same `MsgId`

## Found by

A tester's script, `outside/cash-pages-share-one-id`, at 57aff34f9.

## How it showed

A receiver that drops repeated ids would lose all after the first page.

## Cause

It was the statement's id. A provisional statement also shared its id with the final one.

## Fix

Later pages, and provisional statements, have ids of their own.

## Test

`LongStatementTest`.
