# A late copy issues a token that nobody holds

## Found by

Going through each write for [copies that can still act](../at-most-once.md).

## How it showed

`POST credentials` with no `token_sha256` is carried out, and the credential is revoked. A copy that was held up then issues the name again. Its token goes to a connection that nobody reads, and the name is taken until it is revoked again.

## Cause

The copy has the same bytes as a request to replace the token.

## Fix

The ledger must refuse both or neither, and now refuses both: it draws a token for one request only once, and the refusal says to send `token_sha256`. A restore revokes every credential, so after one each may be asked for once more.
The commands, the console and the Java client draw their own tokens, and see no change.

To keep "revoke and issue again" as it was, the second credential could have slept until its token was first used. A read would then have had to write, and a listing would have denied a credential that had just been issued.

## Test

`RefusedMeansNotDoneTest.norDoesOneThatWasCarriedOutActAgain`.
