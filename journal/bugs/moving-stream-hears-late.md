# A client that changed replicas heard outcomes late

## Found by

Repeating [the overload that told parties late](overload-tells-late.md).

## How it showed

One institution's client heard nothing for over 6 s, and 225 outcomes came up to 2 s late. Its ledger held no election, and went on passing its funds' trades.

## Cause

The Java client closed its event stream whenever its calls moved to another replica, and then opened a new one. On a busy replica a handshake and a fresh read take up to 2 s.
One slow answer moves a client to a follower, and that follower's slowness or its hint moves it back. We saw four moves in 6 s.

The late run had no trace of its client, so that this was its cause is an inference.

## Fix

The old stream goes on until the new one has an event, or has been open for 5 s. If the client moves back first, it keeps the old one.

We forced two clients off their replicas every 10 s, in an overload of 45 processes on eight cores, once each way. Before, 21 moves left five silences of 1.5 to 2.1 s. After, 22 moves left none over 1.5 s.

A replica that sends nothing for 1.2 s still loses its stream, and the next must be opened afresh.

## Test

`ClientPatienceTest.aStreamThatMovesToTheLeaderGoesOnUntilTheLeaderHasAnEvent`.

## Cost

For a moment after a move, a client has two streams.
