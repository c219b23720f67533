# The migrations for 0.5.0 would run on the books of 0.6.0

## Found by

A review of the code at 57aff34f9.

## How it showed

It had not yet: it would have, as soon as the version rose. One step cuts four bytes from a section.

## Cause

Every step ran on any books that were older than the present version.

## Fix

Each version's steps are a class, and books take only those from their own version onwards.

## Test

`StoredBooksTest.aBackupOfTheSixthReleaseRestores`, and `.ci/check-switch` from 57aff34f9, which leaves a trade in parts, a pool, changes and a dividend open.
