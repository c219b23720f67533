# `release` settled a trade, and said that nothing changed

## Found by

A check of clients.

## How it showed

Releasing one side of an internal trade settled it in the same entry. The command exited 1.

## Cause

Any outcome in the answer was taken to be older than the control.

## Fix

`release` and `prioritise` look first, and say that nothing changed only if it had its outcome then.

## Test

`ExitCodesTest.aReleaseThatSettlesItsTradeSucceeds`.
