# A release from between two losses lifted a hold

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

A ledger was rebuilt twice from one backup. The release that had followed the first rebuild was sent again, and an expired payment was paid.

## Cause

The revision leapt by a fixed step, so both rebuilds gave the same one.

## Fix

It leaps to a number taken from the clock. That costs nothing. The entry that confirms a restore bears the old time, so the leader logs its own clock with `Restored`.

## Test

In `QuarantineTest`: `norDoesTheReleaseThatFollowedAnEarlierLossOfTheSameBooks` and `aReleaseFromBetweenTwoRestoresOfOneBackupLiftsNoHold`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
