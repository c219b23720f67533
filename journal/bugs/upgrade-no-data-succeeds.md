# An upgrade of no data succeeded

## Found by

A check of upgrades and restores.

## How it showed

Given only `node.json` files it exited 0, and the next step mirrored its empty folders over every log.

## Cause

"None is old" was tested before anything was counted.

## Fix

A ledger with no data at any replica is an error, and no step deletes anything on the machines.

## Test

`GatheredUpgradeTest.noDataIsAnError`.
