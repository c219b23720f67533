# A restore brings back a release that was abandoned

## Found by

A tester of the operator's tools, on real processes of `f7c1955e`.

## How it showed

A ledger was upgraded, backed up, and upgraded back. Restored from that backup by the earlier release, it served under the later one.

## Cause

The backup's last Stop led from the earlier rules to the later, and the restored replica carried it out again.

## Fix

The Stop that [a restore writes](restore-after-upgrade-never-serves.md) replaces it.

## Test

None of its own. The tester's script passes.
