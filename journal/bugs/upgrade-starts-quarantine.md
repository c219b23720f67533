# An upgrade started a quarantine

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A ledger had traded under 0.4.0 with the alarm `restored` standing. After the upgrade, every instruction was held.

## Cause

The quarantine followed from that alarm alone.

## Fix

It also needs a flag that only a loss under this release sets. That costs nothing.

## Test

`QuarantineTest.theAlarmOfARestoreUnderTheLastReleaseIsNoQuarantine`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
