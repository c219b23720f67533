# A file got 400 with 500 of its rows open

## Found by

A check of clients.

## How it showed

A block named one account by its path and by its alias, after 600 other rows. The answer said that nothing was done.

## Cause

Aliases were resolved after the file was checked, and the block failed only when its batch was due.

## Fix

Rows are checked again once their aliases are resolved. Any failure after that is `unknown_outcome`.

## Test

`RefusedMeansNotDoneTest.aFileIsJudgedWholeAfterItsAliasesAreResolved`.
