# A restored ledger never found a parent that had moved

## Found by

A check of upgrades and restores.

## How it showed

All the parent's replicas had been replaced, and the child was restored on new machines. Each dialled the other's old addresses.

## Cause

Cards were kept only in the data directory, which a restore replaces.

## Fix

A backup holds the cards of the ledger's neighbours, and `restore` writes them to `known/`.

## Test

`ShutOutTest.aBackupBringsBackANeighboursCard`.
