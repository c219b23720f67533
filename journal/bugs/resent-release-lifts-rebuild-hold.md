# An old release lifted a rebuild's hold

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

A payment had been instructed, held, released and cancelled. Sent again after a rebuild, it was paid.

## Cause

The rebuild's hold had revision 1, which the old release named.

## Fix

The [quarantine](../quarantine.md) has no revision, and no release lifts it.

## Test

`QuarantineTest.anOldReleaseDoesNotLetACancelledPurchaseMatch` and `onlyTheClearingOfThisRebuildsAlarmsLetsAReleasedPurchaseSettle`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
