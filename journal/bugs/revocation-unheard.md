# A neighbour that is cut off trusts a revoked key

## Found by

Our own review, before the release of 0.2.0.

## How it showed

A neighbour that no sound process reaches takes connections from a revoked key. Clients' connections also outlived the certificate that they were shown.

## Cause

A revocation is a message, and TLS checks dates only in the handshake.

## Fix

A client's connection now closes when the process's certificate expires.

The rest has no fix: a neighbour that hears nothing cannot tell a revocation from an outage, and distrusting silence would stop settlement in every partition. Its operator can put the card in `cards.json` by hand, and `--days` bounds the exposure.

## Test

`PeerNetworkTest.aClientsConnectionEndsWhenTheProcessesCertificateDoes`. `aNeighbourThatNoSoundProcessReachesRefusesARevokedCertificate` is expected to fail.
