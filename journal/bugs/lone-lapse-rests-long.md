# One lapsed lock rested for ten seconds

## Found by

A check of the core, by reading.

## How it showed

On bare ledgers, a buyer whose lock had lapsed was not retried for 9.6 s, where at most 4 s are promised. Its ledger had 2,400 unmatched receipts.

## Cause

Locks that lapse together retry 4 ms apart, by how many records are still open. That counted EXPECTs, which do not lapse with them.

## Fix

Only locks count.

## Test

`PacingTest.oneThatLapsesAloneIsRetriedAtOnceHoweverManyAreUnmatched`.
