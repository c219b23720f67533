# A restored ledger named a parent that had answered as silent

## Found by

CI, before it was released.

## How it showed

With its custodian down, `condition` said that its bank had not confirmed either.

## Cause

The referee's word was held back until every parent's bookmark had been read, since any might count a forgotten fund.

## Fix

A parent's word is held back by what has been read so far. The ledger still needs both words.

## Test

`RunbooksTest.aCurrentBackupGoesOnOnceEveryNeighbourHasConfirmed`, unchanged.
