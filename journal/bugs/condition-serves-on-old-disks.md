# `condition` said `serving` on old disks

## Found by

A tester of the keeper, on real processes.

## How it showed

While every replica stood still as `disks_old`, the stage was `serving` and no alarm was raised.

## Cause

Both came from the books, and a group with no leader can log nothing.

## Fix

Both now take the replica's own state into account.

## Test

`OldDisksConditionTest`.
