# A restored ledger issued a revoked token again

## Found by

Our own review, before the release of 0.2.0.

## How it showed

A token was issued and revoked after the backup. Sending its request again after the restore made it valid.

## Cause

Only the books remembered used tokens.

## Fix

Once a second, each process notes new tokens' marks in `known/`. It refuses to issue one that is there and not in the books. Issuing now reads fresh books first, which also stops a lagging follower from choosing the wrong default client.

## Test

`ShutOutTest.aTokenThatWasIssuedAfterTheBackupCannotBeIssuedAgain`.

## Cost

An issue takes one more round trip. A process that has lost `known/` too, or died within a second of the issue, does not know the token.

## Still open

With `known/` lost too, nothing knows the token. `ShutOutTest.norOnMachinesThatHaveLostAllRecordOfIt` shows that. It is expected to fail.
