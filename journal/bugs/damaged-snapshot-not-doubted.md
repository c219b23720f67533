# An old record ended a new doubt

## Found by

A check of replicas and disks.

## How it showed

A replica warned of its bad snapshot, and `vouch` still accepted it.

## Cause

The doubt was raised before the log was replayed, and the log held the end of an earlier one.

## Fix

A start raises its own doubts last.

## Test

`MissingFilesTest.theEndOfAnEarlierDoubtDoesNotCoverNewDamage`.
