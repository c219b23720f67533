# A neighbour that is cut off trusts a revoked key

## Found by

Our own review, before the release of 0.2.0.

## How it showed

A neighbour that no sound process reaches takes connections from a revoked key. Clients' connections also outlived the certificate that they were shown.

## Cause

A revocation is a message, and TLS checks dates only in the handshake.

## Fix

A client's connection now closes when the process's certificate expires. A card now crosses every authenticated connection that exists:

- It goes back to the host that dialled. Before, a neighbour that could dial the operator but not be dialled never heard.
- It is taken from a peer whose settings or release differ, which is refused for everything else.

## Test

`PeerNetworkTest.aClientsConnectionEndsWhenTheProcessesCertificateDoes`, `aRevocationComesBackOverAConnectionThatItsOperatorDidNotDial` and `aNeighbourWithOtherSettingsIsHeardOnlyAboutItsRevocations`.

## Still open

A neighbour that has no connection, either way, with any host that holds the edition still trusts the key. It receives the same bytes whether the key was revoked, or is sound and its process is the only one in reach. Refusing both would cut a link whenever one pair of replicas is all that works.
No third ledger can carry the card, since none may know who another's neighbours are. The neighbour's operator can put the card in `cards.json` by hand, and `--days` bounds the exposure.
`PeerNetworkTest.aNeighbourThatNoSoundProcessReachesRefusesARevokedCertificate` is expected to fail.
