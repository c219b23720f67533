# Restored ledgers in a ring waited for ever

## Found by

A check of upgrades and restores.

## How it showed

Two institutions, their custodian and their bank, all restored from current backups, were still `unconfirmed` after 45 s.

## Cause

Each answered a neighbour only once its other links were confirmed, and in a ring none is first.

## Fix

A custodian or a bank is a witness to its children once its parent has confirmed it. See [restore witnesses](../restore-witnesses.md).

## Test

`RestoredTogetherTest.aRingOfCurrentBackupsComesBackByItself`.
