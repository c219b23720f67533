# The upgrade runbook lost the last write

## Found by

A check of upgrades and restores.

## How it showed

With every step followed as printed, a ledger served 9,999 shares where it had acknowledged 9,899.

## Cause

Segments keep their size, so `rsync` skipped one that changed in the second of the early copy. The step that sent the result back then deleted the real logs.

## Fix

The runbook uses `--checksum`. It sends back only a draft, which a replica refuses unless it was made from the very files that it holds. See [drafts](../upgrade-drafts.md).

## Test

`GatheredUpgradeTest.staleCopiesReplaceNothingAndGatheringAgainLosesNothing`.

## Cost

The old data is read once more on each side, and the draft takes the room of another copy until the first start.
