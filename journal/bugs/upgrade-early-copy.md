# An upgrade counted copies of running replicas

## Found by

A check of upgrades and restores.

## How it showed

Two early copies and one lagging replica passed for all three, and five acknowledged moves were left on no disk.

## Cause

Nothing compared what was gathered with what it replaced.

## Fix

A draft carries the digest of its source, and the replica checks it on its own machine. See [drafts](../upgrade-drafts.md).

## Test

`GatheredUpgradeTest.staleCopiesReplaceNothingAndGatheringAgainLosesNothing` and `noDraftReplacesWhatHasRunSince`.
