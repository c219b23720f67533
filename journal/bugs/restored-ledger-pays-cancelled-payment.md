# A restored ledger paid a cancelled payment

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A dated payment was instructed and cancelled after the backup. No link had moved, so nothing was rebuilt. Sent again, the payment settled ahead of its cancel.

## Cause

Only a rebuild made new instructions wait.

## Fix

A restore has the same [quarantine](../quarantine.md). Nothing of a restored ledger's own settles until `clear-alarms`.

## Test

`QuarantineTest.aRestoreThatNeedsNoRebuildStopsWhatIsSentAgainToo`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
