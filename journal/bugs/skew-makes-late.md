# Clocks that are seconds apart expire funded trades

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

With the cash root's clocks 4 s ahead, a funded trade that was instructed 10 s before its deadline expires.

## Cause

Cut-offs go by the cash root's clock, and the ladder allows other ledgers' to differ by one second.

## Fix

None yet. Both sides still get the same outcome.

## Test

`FailoversInTurnTest.aTradeSettlesThoughTheCashRootsClocksAreSecondsAhead`. It is expected to fail.
