# `rebuild` named an earlier loss's span

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A ledger was backed up between a rebuild and `clear-alarms`, and later restored. The command said that it was rebuilt, and named the first span.

## Cause

It took the alarm `rebuilt`, which was in the backup, for this run's.

## Fix

Each loss takes down the alarm of the one before. `suspense list` still gives the span of the last rebuild.

## Test

`QuarantineTest.aRestoreIsNotTakenForTheRebuildBeforeIt`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
