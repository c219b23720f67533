# An upgrade goes on waiting for its keeper

## Found by

A tester, on real processes, in both of two runs at `e71daa04`.

## How it showed

All three data directories were emptied during a switch. The ledger loaded from its keeper, switched and served, with nothing lost. Each rerun of `upgrade` then waited in silence, and was stopped after 200 s.

## Cause

The leader goes on reporting `keeper_lags`. We do not know why.

## Fix

None yet.

## Test

None yet.
