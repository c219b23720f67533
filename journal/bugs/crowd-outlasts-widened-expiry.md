# A widened ledger started its crowd too slowly

## Found by

A check of the fixes to confirmation, deadlines and restores, by reading. No release had the widening.

## How it showed

On bare ledgers with a lag of 400 ms and a widening of 15 s, 75 of 500 funded, dated purchases expired before their turn.

## Cause

The crowd paced itself by the ladder's expiry, which is at least 9 s later than a [widened](failovers-exceed-ladder.md) one.

## Fix

It goes by the widened expiry. The line for a parent's room (`CrowdedOut`) rightly keeps the ladder's: it uses it only for an order, which both sides of a trade must share.

## Test

`BusyCrowdTest.aWidenedLedgerStartsThemAllBeforeItsOwnExpiry`.
