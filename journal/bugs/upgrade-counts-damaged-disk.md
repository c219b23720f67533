# A damaged log counted towards a majority

## Found by

A check of upgrades and restores.

## How it showed

One flipped bit, one lagging replica and one that was away lost five acknowledged moves, with exit 0.

## Cause

The old release printed its warning and went on, and the new one did not listen.

## Fix

A log does not count if the old release warns of it, if its newest segment has a bad batch, or if it records a doubt. `DiskSurvey` finds the last two, since 0.1.0 reports neither. A replica that was not counted starts doubted.

## Test

`GatheredUpgradeTest.aDamagedLogIsNotCounted` and the two tests of a replica that was left out.
