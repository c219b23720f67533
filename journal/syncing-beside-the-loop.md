# The stall after a minute, and syncing beside the loop

**Decision: a busy host syncs its log on another thread, and logs reuse their segments sooner.** The stall was the virtual disk, which slows to a third
once about 30 GB of new blocks have been written. A burst now writes about 40% fewer, and a loop works on through a sync of up to 100 ms. Slow spells [still come](#the-last-sitting), and still spoil a run.

## The problem

Long runs of `full-spikes` on one machine fell behind after about a minute, at rates that the processors carried with ease ([earlier guesses](flat-ledger.md#around-the-ledger)).

## Finding it

`experiments/speed/timeline` prints the disk and the processors beside each five seconds. Each row is one run of 80 s at 52,000 a second, on 32 cores.

| Build | Data on | Taken by other tenants | p99 | What the timeline showed |
|---|---|---|---|---|
| `c408b31` | Disk | 0% | 5,372 ms | 600 to 790 MB/s. From 70 s a flush took up to 4.8 ms, not 0.2, and the processors waited for the disk 46% of the time |
| `c408b31` | Memory | 0 to 1% | 692 ms | Steady throughout, so it is the disk |
| `dd29229` | Disk | 18 to 30% | For ever | A flush took 7.5 ms at 65 s |
| `dd29229` | Disk, with the kernel's timed write-back put off | 9 to 24% | 3,694 ms | The same spell at 65 s, so it is not that write-back |

Then the disk alone, with plain writers that sync after each write:

| Writers | Rate |
|---|---|
| 32, overwriting 4 GB for 90 s | 1.4 to 1.5 GB/s throughout, 130 GB in all |
| 16, appending | 1.1 to 1.4 GB/s for 30 GB, and then 370 to 430 MB/s |

So what counts is new blocks, not bytes. At 80 s a run held 9.3 GB of history and 11.5 GB of log, and its logs were still growing towards 32 times their snapshots.
Each new segment is also written twice, first blank.

**Wrong guesses.** That the trades' deadlines fell due then: they are 25 s. That the heaps were full: no pause passed 300 ms, and the run in memory had the same heaps.
That the kernel's 30 s write-back made a rush of small files.

## What changed

| Change | Alone |
|---|---|
| The log's budget is 8 times the snapshots, not 32 | The logs stop at 7.6 GB. Snapshots take about 3% of the nodes' time |
| History is [smaller](history-on-disk.md) | 2.6 KB a trade, from 3.3 |
| Syncs beside the loop | Not timed alone on a quiet machine: both tries met other tenants that took a fifth of the cores |

With all three (`ca9024c`), 58,000 a second ran for 120 s with no slow spell, and every trade settled. Its p99 was 2.8 s, for want of processors, of which other tenants took 7%.

## Syncing beside the loop

A loop that is busy for a share ρ of the time, and blocks for S at each sync, has turns of S / (1 − ρ). At 70% a sync of 15 ms makes turns of 50, and a trade waits for some thirty turns.
With the sync on another thread it waits for one and a half syncs at each commit, whatever the load.

| Question | Answer | Why |
|---|---|---|
| What may leave before a sync? | Appends and link frames, as before. Answers to clients too | A result is of a committed entry, which a majority holds already |
| When does a leader count itself? | Once its own sync has ended | A follower can now answer first. `planted/count-an-unsynced-leader.patch` takes this out |
| Could two followers commit without it? | Raft allows that, but we did not | The rules for rejoining were model-checked with a leader that holds what it commits |
| What if the disk hangs? | After 100 ms the loop waits for it | A leader that went on sending heartbeats would never be replaced |
| Which hosts? | Those with several replicas, or a batch of 16 KiB | A quiet host would pay two more wake-ups a commit, and has nothing else to do |
| When may a snapshot start, or a segment go? | When all that was logged before is durable | Otherwise a restart could find entries that the snapshot does not continue, or lose a tail that was logged again |

The simulator's rule that a replica forgets no term or applied entry counted from the end of each turn. It now counts from the end of the sync that the turn began,
since nothing that rests on the disk has left before then. Under the old rule 10 of 136 seeds failed. The three that we read were for a term or an entry whose sync had not ended, and all ten pass now.

**Not built.** Compressing the log: half of it is hashes, and searches of a disk for secrets would no longer see through it. A third replica that logs nothing: it would need a snapshot before it could stand in.

## Then the processors

With the disk out of the way, the timeline showed the leaders' loops running 60% of a spike and waiting for a core for 35%. Applying entries was only 42% of the nodes' time.
Much of the rest was paid for each entry, and on a beat of 3 ms most of the 600 institutions made an entry for every message. Each group below is one sitting of `full-spikes` for 40 s on 32 cores, with one run a row.

| Offered | Change | Nodes' CPU a trade | p99 | Taken by other tenants | Kept |
|---|---|---|---|---|---|
| 58,000 | None (`854e11e`) | 425 µs | 1,641 ms | 1 to 7% | |
| | Shared hosts' beats of 6 ms, and 30 at institutions | 396 µs | 852 ms | 0% | Yes |
| | That, with earlier compiling and less inlining | 399 µs | 911 ms | 0% | No |
| 63,000 | None (`5e4ef14`) | 394 µs | 1,346 ms | 1% | |
| | Beats of 10 and 40 ms, and followers that apply 256 KiB at once, not 16 | 353 µs | 2,298 ms | 0 to 8% | Yes |

The last run met a slow spell of the disk in its last ten seconds. Before that its spikes had a p99 of 1,058 to 1,268 ms, against 1,027 to 1,608. Its two changes were not timed apart.
The beats are gains of packing. The followers' batches also serve a replica in a process of its own.

**Not built.** Followers that put off a spike's excess for a second or two would raise the rate by about an eighth, on paper. It helps only where leaders and followers share cores, and lengthens a failover in a spike.

## The last sitting

[Three runs of two minutes](speed-of-0.2.md#the-rate-held) at `021fad74` gave two that held and one with a slow spell, from its 35th second to its 50th. That run had written only about 12 GB of new blocks,
but two earlier runs on that machine had written and deleted more. So 30 GB in one run is not the whole rule: the count may carry over, or other tenants may share it. Fewer bytes are the only defence that we know of.
The log is now 6.1 KB of a trade's 10, and most of that is hashes and eight-byte numbers.

At `09b152e` the same method held 36,000 a second twice (p99 530 and 444 ms), and missed at 44,000 (98.8% of the ideal count). `full` at 5,000 a second then had a p99 of 121 ms, and 561 under `--faults`.
The longer beats have raised the calm wait at such rates to about 300 ms.

## A cold start

`full-ramp` for 90 s with no warm-up, one run each. It begins at a tenth of its top rate, which is far above the normal load.

| JVM options | Cores; average rate | p99 of the run | Worst five seconds | Cost when warm |
|---|---|---|---|---|
| As shipped | 32; 34,000 | 1,457 ms | 7,803 ms | |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 32; 34,000 | 764 ms | 1,658 ms | About a fifth more user time |
| `-XX:CICompilerCount=2` | 24; 26,000, on another machine | 319 ms | 362 ms | Not measured |

Fifteen JVMs start far more compiler threads than there are cores, and the loops then wait for a core more than they run. Two compiler threads look like the cure on a large network.
They were not shipped, because they have not been timed at the top rate, and [one small network lost trades with them](pacing-by-window.md#fewer-compiler-threads).
