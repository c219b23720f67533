# A revoked client's changes keep their share of the room

## Found by

Our own reading.

## How it showed

A client's changes stay on after its last credential is revoked. The room for changes is split evenly among the clients that have them on, so the others keep less.

## Why it is open

Only a request to stop turns changes off, and a revocation makes none. No fix has been built.

## Test

`KnownFeedIssuesTest.aClientsChangesStopWithItsLastCredential` is expected to fail.
