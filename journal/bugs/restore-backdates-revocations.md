# A restore dated its revocations at the backup

## Found by

A check of the operator's tools.

## How it showed

`credential list` showed a token as revoked 14 s before a move that it had made.

## Cause

A restore revokes while the books' clock is still the backup's.

## Fix

The first entry after the restore dates them again.

## Test

`RecoveryTest.aRestoreDatesItsOwnRevocationsWhenItResumes`.
