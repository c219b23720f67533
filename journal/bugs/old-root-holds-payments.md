# Payments wait for ever beside a root on 0.4.0

## Found by

A tester's script, `witness3/old-root-holds-payments`. No release had it.

## How it showed

The central bank was upgraded beside a depository on 0.4.0. A payer was `settled`, and its payee stayed `overdue`.

## Cause

[A decision waits for a bookmark](../outcomes-wait.md), and 0.4.0 holds none.

## Fix

A ledger goes without a witness if none of its parents can hold a bookmark.

## Test

Only the script, since the simulator cannot play a parent on 0.4.0.
