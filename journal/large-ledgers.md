# Large ledgers, and what the store costs

All timings here are from a machine that was busy with other work, so trust only the large differences.

## Stalls

A snapshot was encoded on the loop, which took up to 4 s at 2 million accounts. Backups, copies and state hashes were snapshots too.
Now the loop only freezes the ledger, whose tables share their pages with the frozen view until they change.

| Use | Where it is encoded | On the heap |
|---|---|---|
| Snapshot, backup, state hash | A background thread, straight into the file, socket or digest | One chunk |
| Copy for a peer | A background thread. Meanwhile the peer is told to wait | All its chunks, about a seventh of the live state |
| Restoring | A background thread, across the chunks, which used to be joined into a second copy | The chunks |

A writer that streams cannot know its size first, so snapshot files and backups now end with an empty block. Serving a copy from a file would have saved its chunks,
but needed scratch files that a crash leaves behind. The file is synced every 4 MiB, so that the log's sync never queues behind all of it.

## Seven copies in a row

The leader kept 8,192 entries. At 2,000 single writes a second that is four seconds, and a large copy takes longer to fetch and install, so each was out of date on arrival.
The leader now holds what follows a copy until its taker is level. The hold ends if it outgrows the usual bound plus a snapshot, since another copy is then cheaper.
A larger count for everyone would only have moved the threshold, and cost heap all the time. In one run a copy was also begun again, probably after a pause of two seconds, so patience now grows with its size.

## The log on the heap

`full` at 20,000 trades a second, packed, on 16 cores, which could not quite carry it. One run of each:

| | Before | After |
|---|---|---|
| Heap after collections, at time zero and after 45 s | 2.5 and 9.5 GB | 1.8 and 5.0 GB |
| Background work, as a share of the nodes' CPU | 6.3% | 2.5% |

Every replica kept its last 256 to 512 entries, in case it was elected and a peer lagged. The bound was meant for small entries, but a busy loop makes few and large ones,
so that was most of the run's log. All of it was promoted, and pauses of 200 to 400 ms set off elections. Nearly half of the collectors' time was the kernel zeroing new pages for the old generation.
An earlier collapse at 36,000 a second, 20 s into a run, was blamed on snapshots because they began then. This is the likelier cause, though that run was not repeated.
Now a leader drops what every follower has, and each append says how far. The last 32 KiB stay, so that a quiet ledger needs no copy after a long absence.

The second row has two causes, which were not measured apart. Snapshots came every 128 MiB of log whatever they cost, and now the log may grow to 32 times their size, up to 512 MiB.
That lengthens a restart's replay. Pages of history are also read back a file at a time.

## What did not pay

`experiments/store/LogWrites.java` overwrites prepared segments with synced batches. Each cell is two runs.

| Loops and batch | Through the page cache: CPU a MiB; throughput | `O_DIRECT` |
|---|---|---|
| 4, 16 KiB | 4.1 to 5.4 ms; 124 to 179 MiB/s | 3.5 to 3.7 ms; 165 to 174 MiB/s |
| 4, 256 KiB | 0.62 to 0.67 ms; 700 MiB/s | 0.64 to 0.65 ms; 550 to 600 MiB/s |
| 24, 512 KiB | 0.41 to 0.46 ms; 1,640 to 1,880 MiB/s | 0.37 to 0.57 ms; 1,360 to 1,600 MiB/s |

So 6 KB of log costs a trade about 4 µs either way, and this disk takes 100,000 a second with room to spare. Copying entries between packets, the log in memory and the batch was under 1% of the profile, and was left alone.

History is what fills a disk: up to 4.2 KB a trade over all replicas, so 50 GB in two minutes at 100,000 a second. The log is bounded, at 128 to 512 MiB a loop.

## Limits in bytes

Limits counted rows, and knew nothing of the heap. With 396 MB, 824 of the 1,000 permitted blocks killed all three replicas.

| Option | Verdict |
|---|---|
| Size the heap for every count limit at once | Limits for each child and each link multiply. A root with 600 children would need tens of gigabytes that it never uses |
| Scale the counts down to the heap | It fixes the mix in advance: a ledger with few accounts could not use their room for instructions |
| Refuse work by the JVM's free heap | Replicas would differ, and a refusal must be the same on all |
| **One limit in bytes, reckoned from what the tables hold** | Chosen. It is logged state, costs five counters, and is the same after a restore |

The weights are rounded up from measured sizes. At 2 million accounts and 200,000 instructions they come to 1,007 MiB, where about 920 MiB were live. The heap is 2.5 times the limit because a replica with an old disk
holds its old ledger while it builds the new one, and that case did reach 2.4 GiB. Dropping the old one first would need it to stop answering its peers meanwhile.

Not counted: the hashes that a root remembers until their cut-offs, the totals of large groups, and the pages that a slow download keeps from being freed. Up to eight downloads may each keep their own.

## The scenario

`scenario large-ledger` found one stall by itself. A listing of all instructions made its 200,000 rows at once, off the loop, and the collection that followed took 630 ms and cost an election. Rows are now made as they are sent.

Two later runs, each with all nine replicas and the driver on 8 otherwise idle cores and one shared disk. A hold is the slowest answer to a trivial request, so it includes the log's sync.

| While 2,000 writes a second go on | Took, s | Longest hold, ms | With the collector's pauses |
|---|---|---|---|
| The writes alone | 5; 5 | 10; 13 | 19; 23 |
| State hash | 1.3; 1.1 | 12; 11 | 23; 11 |
| Backup | 12; 10 | 37; 15 | 37; 15 |
| Audit export | 12; 10 | 13; 13 | 15; 15 |
| A page of balances | 0.1; 0.1 | 34; 40 | 34; 40 |
| All balances | 19; 17 | 35; 19 | 35; 19 |
| All instructions | 4.2; 2.9 | **107**; 11 | 107; 23 |
| All locks | 0.2; 0.1 | 16; 15 | 16; 15 |
| Two snapshots, and the log that brings them on | 21; 11 | 22; 17 | 22; 26 |
| One copy to an empty disk, until caught up | 23; 26 | 20; 32 | 43; 84 |
| One copy to an old disk, likewise | 28; 29 | 22; **53** | 45; 53 |

The 107 ms was the loop asking the waiting room about every party, which was moved off it between the runs. The 53 ms is a miss, and its cause was not found. The replica that installs the copy shares the leader's disk here,
and the leader reads pages of history for it on the loop. Neither run had an election or a failed write. In a heap of 396 MiB, 108 of the largest blocks were taken and 892 got a 429, and all three replicas came back after a kill.
