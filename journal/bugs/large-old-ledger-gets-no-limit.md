# The fullest ledgers of 0.1.0 got no memory limit

## Found by

A check of upgrades and disks.

## How it showed

A ledger with 200,000 accounts and heaps of 128 MiB was upgraded. It was left with no limit, in silence, while one with half as many got 25 MiB. A restored backup of 0.1.0 took the same path.

## Cause

The upgrade set the limit as an operator's raise does. That refuses a first limit of under twice what is in use, to catch a slip of the unit, and the refusal was dropped.

## Fix

The limit that the heap holds is set whatever is in use. `upgrade` and `restore` warn of a ledger that uses 75% of its limit.

## Test

`RaisedLimitsTest.butAnUpgradeGivesItTheOneThatItsHeapHolds`.

## Cost

Such a ledger refuses new accounts from 85% of the limit and instructions from 95%, until its heaps and limit are raised.
