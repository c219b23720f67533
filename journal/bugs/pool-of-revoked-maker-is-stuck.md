# A pool whose sender was revoked cannot be approved

## Found by

A tester's script, `secrets/pool-of-revoked-maker-is-stuck`, at 57aff34f9.

## How it showed

A valid credential sent the file again, and the approval still said to have it sent again.

## Cause

A copy of a pooled message was answered before it could adopt the request.

## Fix

A copy of any message adopts its block, unless that has been amended or reallocated.

## Test

`PoolsTest.aCopyOfAPartAdoptsTheBlockThatARevokedCredentialHadAskedFor`.
