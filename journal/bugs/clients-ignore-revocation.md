# Clients accepted a revoked certificate

## Found by

Our own review, before the release of 0.2.0.

## How it showed

Whatever answered at a replica's address with a revoked key was sent the client's token. A stolen machine that stays where it was needs no diversion for that.

## Cause

A client knew only the CA file.

## Fix

The Java client, and so every command, now holds its operator's card, and sends nothing to a certificate that is revoked or whose authority is retired. It hears of one in three ways:

- Before a new connection carries a token, it asks the other replicas at `/v1/card`, which needs none. With the one that it dialled they make a majority, so a thief at a minority of the addresses is found out even by a client that has never run.
- Each reply gives the card's number, so a connected client fetches a new edition, and drops the connections that it shuts out.
- It keeps the card beside its CA file, where the operator's commands also put it.

It takes only editions that an authority signed. Believing any replica that passes the handshake would let a thief revoke the sound ones.
A standard CRL would serve other programs too, but existing authorities may not sign one, and it would make older clients refuse the CA file that held it.

## Test

`ClientRevocationTest`.

## Cost

A client makes two more handshakes when it opens a connection, at most once a second. If the other replicas hang, the connection waits 0.5 s. The card, with the addresses of moved replicas, is shown to anyone who reaches the API port.

## Still open

A client that has reached nobody but the thief since the revocation still sends its token. In one history the key is revoked and the thief holds or blocks every address. In another nothing is revoked, and that replica is the only one in reach. The client receives the same bytes in both, and must be served in the second.
Only a short-lived statement from the authority could tell them apart. That needs its key online, and stops every client whenever it is late. `ClientRevocationTest.aClientThatReachesOnlyTheThiefSendsNoToken` is expected to fail.

We tried a client that sends no token until a majority of its addresses have shown the card. The test above still failed, since a profile may have one address, and `ClientPatienceTest` did not finish in the minutes that it was given.
The rule also cuts off every desk that can reach only one replica, and a thief who diverts every address passes it. It was not kept.

Browsers and other HTTP clients check no card. A change of authority, with a new CA file, ends the key for them.
