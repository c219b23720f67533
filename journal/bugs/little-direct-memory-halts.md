# A process with little direct memory started, and then halted

## Found by

Our own test of [the index's squeeze](index-halts-host.md), whose limit was then raised from 5 to 10 MiB with no cause found.

## How it showed

With `-XX:MaxDirectMemorySize=5m`, replicas halted with `OutOfMemoryError` under ordinary batches, in the index or in a connection's buffer. Another run halted at each limit from 8 to 16 MiB.

## Cause

The squeeze left five eighths of the limit to connections, but their need does not shrink with it. Netty pools their buffers in pieces of up to 8 MiB. The room for requests, whose bodies wait in those buffers, was also sized by the heap alone.

## Fix

From a limit of 48 MiB, 40 MiB are set aside for connections, and indexes get three eighths of the rest. The room for requests follows the smaller of the heap and the direct memory. Those 40 MiB are an allowance, and no proven bound.

Below 48 MiB the halt remains, and the node warns of it at its start. We first had it refuse to start. But 0.2.0 lets an operator set any limit, and promises only a halt that loses nothing, and a quiet ledger runs well on 16 MiB.

## Test

`ShortOfMemoryTest` demands at 5 MiB that the nodes warn, halt once connections have used it up, and lose nothing. Its index case, which allows no halt, runs at 48 MiB.

## Cost

From 48 MiB, indexes have 15 MiB less than before.
