# `load` opens an alias as a new account

## Found by

A tester's script, `messages/load-opens-alias-as-account`, at 57aff34f9.

## How it showed

Shares were booked to a new account named `alias-…`.

## Cause

Set-up files took every cell for a path.

## Fix

The command lists the accounts once it meets an alias, and refuses one that names no open account.

## Test

`OpeningPositionsTest.anAliasMeansItsAccountAndOpensNone`.
