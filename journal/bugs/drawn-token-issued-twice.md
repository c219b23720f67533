# A late copy issues a token that nobody holds

## Found by

Going through each write for [copies that can still act](../at-most-once.md).

## How it showed

`POST credentials` with no `token_sha256` is carried out, and the credential is revoked. A copy that was held up then issues the name again. Its token goes to a connection that nobody reads, and the name is taken until it is revoked again.

## Cause

The copy has the same bytes as a request to replace the token.

## Fix

None. The ledger must refuse both or neither, and "revoke and issue again" is what such a program has always been told to do. A copy of a request that was refused never acts.
The commands, the console and the Java client draw their own tokens, and are safe.

## Test

`RefusedMeansNotDoneTest.norDoesOneThatWasCarriedOutActAgain` is expected to fail.
