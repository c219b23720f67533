# A restored ledger issued a revoked token again

## Found by

Our own review, before the release of 0.2.0.

## How it showed

A token was issued and revoked after the backup. Sending its request again after the restore made it valid.

## Cause

Only the books remembered used tokens.

## Fix

Once a second, each process notes new tokens' marks in `known/`. It refuses to issue one that is there and not in the books. Issuing now reads fresh books first, which also stops a lagging follower from choosing the wrong default client.

For machines that have lost `known/` too, a token now ends with the time at which it was drawn. The client sends its age, and a ledger refuses one that is older than its latest restore. An age, unlike a time, does not depend on the client's clock being right.

A caller that gives no age is refused by a ledger that has ever been restored. We first thought that such a ledger had to accept it, since it cannot tell a revoked token from a new one. It need only ask.

## Test

`ShutOutTest.aTokenThatWasIssuedAfterTheBackupCannotBeIssuedAgain`, `norOnMachinesThatHaveLostAllRecordOfIt` and `norThereIfItsAgeIsNotKnown`.

## Cost

An issue takes one more round trip. A token that was drawn before a restore and never issued is refused too.
