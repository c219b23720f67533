# `load moves` books a row that is marked void

## Found by

A tester's script, `outside/voided-move-is-loaded`, at 57aff34f9.

## How it showed

A row whose `State` was `Void` was booked, and the command exited 0.

## Cause

As in [a value that is loaded as a quantity](market-value-is-loaded-as-quantity.md).

## Fix

The same. `--ignore-columns` waives a column by name.

## Test

`SetupFilesTest.aColumnThatIsNotKnownRefusesMovesAndAccountsUnlessItIsIgnored`.
