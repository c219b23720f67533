# An old request revived a revoked token

Found by a tester of rebuilds.

## How it showed

A credential awaited approval at the backup, and was then approved and revoked. After a restore it waited again, and its approval brought the token back.

## Cause

A restore revoked credentials, but left the requests for them.

## Fix

A restore drops every waiting request for a credential, a card or a rule. Operators ask again, and an old token is then refused by its age.

## Test

`FourEyesTest.aRestoreDropsWhatOperatorsHadAskedFor`.
