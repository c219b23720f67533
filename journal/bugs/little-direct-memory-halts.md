# A process with little direct memory started, and then halted

## Found by

Our own test of [the index's squeeze](index-halts-host.md), whose limit was then raised from 5 to 10 MiB with no cause found.

## How it showed

With `-XX:MaxDirectMemorySize=5m`, replicas halted with `OutOfMemoryError` under ordinary batches, in the index or in a connection's buffer. Another run halted at each limit from 8 to 16 MiB.

## Cause

The squeeze left five eighths of the limit to connections, but their need does not shrink with it. Netty pools their buffers in pieces of up to 8 MiB. The room for requests, whose bodies wait in those buffers, was also sized by the heap alone.

## Fix

Connections now take their buffers from two bounded pools, one for peers and one for clients, each with a third of the direct memory. A connection that needs more is closed. Decrypted bytes wait on the heap, and files are read and written 128 KiB at a time.

Earlier we had the node refuse to start below 48 MiB, and then only warn. It still warns, since a busy node then loses connections.

## Test

`ShortOfMemoryTest` used to demand that 500 unfinished handshakes halt every node at 5 MiB. It now demands that they go on serving, and lose nothing.

## Cost

Strangers who fill a pool can cost others of that port their connections, until their handshakes time out. The effect on speed was not measured.
