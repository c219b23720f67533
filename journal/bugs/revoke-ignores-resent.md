# A revocation ignored `Tidewater-Resent`

## Found by

A check of the fixes to files and clients.

## How it showed

A resent revocation got `unknown_credential`, which can lift.

## Cause

Credentials word their refusals apart from other writes.

## Fix

Both go through `Reply.verdict`.

## Test

`RefusedMeansNotDoneTest.anyClientCanSayThatItsWriteIsACopy`.
