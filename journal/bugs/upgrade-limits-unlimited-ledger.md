# An upgrade gave a limit to a ledger that was meant to have none

## Found by

A check of upgrades and disks, by reading.

## How it showed

A ledger of 0.2.0 whose `node.json` left the memory limit out got one at the upgrade, and a limit cannot be removed.

## Cause

The upgrade took any ledger with no limit for one of 0.1.0.

## Fix

It goes by the version of the books, as `restore` does.

## Test

`UpgradeTest.oneThatALaterReleaseLeftWithNoneGetsNone`.
