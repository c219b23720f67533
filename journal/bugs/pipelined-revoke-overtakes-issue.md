# A pipelined revocation overtook the issue before it

## Found by

A check of clients.

## How it showed

`POST credentials` and then `POST credentials/revoke`, pipelined for a name that had had a token before, both got 200. The new token then moved money, at the leader and at followers.

The check had two leads from reading, and both were real. A revocation with an issue behind it could be answered with the new credential, not revoked. And a write could overtake a raise of the memory limit.

## Cause

Writes on one connection run together, which keeps their order only if each is handed to the replica at once. Every POST was taken to be such a write unless it was on a list.
An issue first waits for a fresh read, and a raise for the limits of the process's other ledgers. Neither was on the list.

## Fix

The list in `Endpoint.kind` is now of the writes that go straight to the log, and any other POST runs alone. So an endpoint that is left out costs time, and never order.
That adds the issue of a credential, both `limits` requests, and `children`, whose check of names looks at what earlier admissions have left.

An issue or a revocation is still answered with the credential of that name as it stands when the answer is made. That can reflect a request that came at the same moment on another connection.

## Test

`RequestOrderTest`: `aRevocationDoesNotOvertakeAnIssue`, `aRevocationIsNotAnsweredWithTheCredentialThatIsIssuedBehindIt` and `aWriteDoesNotOvertakeARaiseThatAsksTheProcesssOtherLedgers`.

## Cost

One connection issues credentials one at a time, and the requests behind an issue wait for its read and its commit.
