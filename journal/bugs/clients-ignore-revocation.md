# Clients accept a revoked certificate

## Found by

Our own review, before the release of 0.2.0.

## How it showed

Someone with a process's stolen key, who can also divert a client's traffic, can pose as that process after its revocation and collect tokens.

## Cause

A client knows only the CA file.

## Fix

None. A client could fetch the card from the replicas, but whoever diverts its traffic withholds that too. It would need a short-lived signed statement, and so the authority's key online and an outage whenever that is late. A change of authority, with a new CA file for clients, does end the key.

## Test

`PeerNetworkTest.aClientRefusesARevokedCertificate`. It is expected to fail.
