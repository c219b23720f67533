# A process with little direct memory started, and then halted

## Found by

Our own test of [the index's squeeze](index-halts-host.md), whose limit was then raised from 5 to 10 MiB with no cause found.

## How it showed

With `-XX:MaxDirectMemorySize=5m`, replicas halted with `OutOfMemoryError` under ordinary batches, in the index or in a connection's buffer. Another run halted at each limit from 8 to 16 MiB.

## Cause

The squeeze left five eighths of the limit to connections, but their need does not shrink with it. Netty pools their buffers in pieces of up to 8 MiB. The room for requests, whose bodies wait in those buffers, was also sized by the heap alone.

## Fix

A node with under 48 MiB refuses to start, and names the option. Of the limit, 40 MiB are set aside for connections, and indexes get three eighths of the rest. The room for requests follows the smaller of the heap and the direct memory.

## Test

`ShortOfMemoryTest` demands the refusal at 5 MiB, and runs its index case at the least limit that starts.

## Cost

A process that sets a lower limit must raise it. With none set, the limit is the heap's.
