# The restore runbook also stopped other ledgers

## Found by

A check of restores, by reading.

## How it showed

`nodes/alder-*` also matches the folders of a ledger named `alder-growth`, and that of a replica that was replaced. The commands would kill that ledger and move its data aside.

## Cause

A pattern stood for three names.

## Fix

The runbook names the three folders, and says which to name after a replacement. No other runbook picks processes by a pattern.

## Test

`RunbooksTest.aCurrentBackupGoesOnOnceEveryNeighbourHasConfirmed` follows it beside such a folder.
