# A ledger that was wiped just after a switch halted, though its run was whole

## Found by

The simulator.

## How it showed

One replica loaded the run, and the other two copied it. The leader then halted as `majority_lost`.

## Cause

A replica that could not read the run, which was of other rules, took it for no witness.

## Fix

Such a replica waits while a peer is loading the run. A closed run whose end the best log has reached is a witness under any rules.

## Test

Seed 49 of `SeedsTest` failed before the fix and passed after it. There is no scripted test.
