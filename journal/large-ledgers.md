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

Not counted: the totals of large groups. [Other gaps](bugs/uncounted-memory.md) were closed later.

## Slow downloads

A download of a frozen ledger keeps the old version of whatever changes while it runs. Eight slow ones could keep eight ledgers, in a heap with room for one more.

| Option | Verdict |
|---|---|
| Count it against the memory limit | Replicas would refuse different work |
| Write it to a scratch file first | It doubles the disk's work, and an export may be larger than the free disk |
| Count the bytes copied since each began, and break one off when they pass the limit | It allows more at once, but needs a counter in every table, and fails downloads that were accepted |
| **Reserve the whole ledger's size for each, out of one more limit** | Chosen. It needs nothing of the ledger. The price is that a replica over half full serves one at a time |

So that nobody can keep that place, an operator takes it from anyone else at once, and others do after five minutes. Statements read only the disk, and reserve nothing.
A replica that takes a copy [breaks them off](bugs/uncounted-memory.md), or it could hold three ledgers.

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

The 107 ms was the loop asking the waiting room about every party, which was moved off it between the runs. The 53 ms was a miss. Neither run had an election or a failed write. In a heap of 396 MiB, 108 of the largest blocks were taken and 892 got a 429, and all three replicas came back after a kill.

### The 53 ms

We first suspected the leader's own work: reading pages for the copy, or zeroing a new table for the index of outcomes, which falls due at about that moment. So we logged each long turn's processor time,
wait for a core, syncs and collections, over four copies to each kind of disk at a million accounts. The two longest holds, 43 and 34 ms, were each one sync of the log, with no processor time.

The longer came three seconds before the old disk had caught up, which is about when it replaces its snapshot. That frees a large file, and this disk discards freed blocks at once.
We did the same beside a thread that synced 4 KiB every millisecond, five times each:

| Meanwhile | Slowest sync, ms |
|---|---|
| Nothing of ours | 8 to 14 |
| Writing 200 MB, synced every 4 MiB | 6 to 20 |
| The same, every 50 MiB | 26 to 34 |
| Deleting it | 16 to 45 |
| Truncating it 8 MiB at a time, with a sync after each | 8 to 12 |

A replaced snapshot is now freed in that way, after the rename is durable. It helps on separate machines too, since a leader replaces its own snapshot beside its own log.
Other work on the same disk can still hold a sync: one later run saw 36 ms.

The scenario then passed whole, at `8884f11` with that logging, on a quiet machine. Its longest hold was 27 ms, and those of the two copies were 12 and 10.

### The largest pages

It had asked only for a page of the default size. A page of 10,000 open instructions held the loop for 57 to 103 ms, nearly all in writing JSON. Pages of over 2,000 rows are now written beside the loop.
The next run still showed 161 ms, while the leader's loop was mostly idle: the probe shared a thread with the client that was parsing the page. It now has its own.

A download passed one piece of 64 KiB for each of a busy leader's beats, since the loop sleeps between them. With eight on their way, at 300,000 accounts, a backup took 1.1 s in place of 5.7, and all balances 3.3 s in place of 10.1.

**What still misses.** A JVM's first page of balances loads some 40 classes and runs uncompiled, for 25 ms on a quiet machine. In four runs on a machine that was shared with builds, and lost up to 40% of its time to its host,
that page took 60 to 129 ms and the largest pages 74 to 161. In one of them the writes alone showed 68 ms, and in another an export 227.
A fifth, at `3125687` with about 8% lost, missed only that page, with 59 ms. The cost is the same at 10,000 accounts. The first full page of each kind is now written beside the loop too,
which gave 39 and 49 ms against 53 and 76, alternately on that small ledger. The rest is the ledger's own uncompiled code.

[The last run](../docs/operate/memory.md), at `a76de8a`, passed both kinds of page, and missed on all instructions with 71 ms. That step had shown 11 to 32 ms in the four runs at full size before it.
The run had no logging of turns, so the cause is not known. The probe also counts other work's syncs on the disk, and the collector's pauses in the driver, which parses 200,000 rows there.

## The figures that 0.3.0 published

The ledger has 2 million accounts with four holdings each, and 200,000 open instructions. `scenario large-ledger` builds one, and demands that no backup, listing, snapshot or copy holds its leader's loop for over 50 ms, the collector's pauses aside.
A starved machine misses that. This run, of `bf5b62ab`, had nine replicas on 8 cores, a disk shared with other work, and 2,000 writes a second going on:

| Work | Takes | Longest hold, ms | With the collector's pauses |
|---|---|---|---|
| State hash | 1.1 s | 9 | 10 |
| Backup; audit export | 2.1 s; 2.8 s | 11; 6 | 11; 10 |
| A page of balances; the largest pages of each kind | 0.1 s; 1.4 s | 17; 26 | 17; 26 |
| All balances; all instructions; all locks | 11 s; 1.4 s; 0.2 s | 40; 9; 11 | 40; 14; 11 |
| Two snapshots | 15 s | 14 | 14 |
| Catching up with one copy, from an empty disk; from an old one | 15 s; 21 s | 10; 14 | 26; 19 |

That ledger uses 989 MiB of its limit. In a heap of 396 MiB, 126 of 1,000 of the largest blocks are taken and the rest get a 429, and all three replicas come back after a kill.
