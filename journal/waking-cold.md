# Waking cold

**Problem.** As 2,001 processes, the network took 79 cores at 5,000 trades a second, where 50 are allowed with a p99 of 500 ms. Institutions took 62 of them, four fifths in user code.
A typical one sees eight sides of trades a second, yet its leader took 52 ms a second, its follower 24, and its spare 14 for four wakings. Nine processes share two cores, so each waking
finds its code and tables out of the caches, and costs about as much as it touches. The profile is flat, so what counts is how often a process wakes, and how much code it runs then.

**The local model** is `small --unpacked` on two roots, a custodian, a bank and five institutions at 25 trades a second, which gives each institution about ten sides.
Builds ran side by side on eight cores of a busy machine, with their files in memory, so syncs are left out. Each figure is one run. Compare only within a row.

## Each change alone

Figures are milliseconds of CPU a second, for a ledger's three replicas together.

| Change | An institution | A hub | p50, ms |
|---|---|---|---|
| A hold of 45 ms, a hub's beat of 8, and lazier followers (loops only) | 115 → 80 | 184 → 148 | 129 → 226, on a starved machine |
| Compiling at 0.15 of the usual thresholds, 25 to 45 s into a run | 75 → 49 | 147 → 147 | Same |
| Short packets through shared buffers | 48 → 44 | 107 → 90 | Same |
| All of these at a hold of 40 and a beat of 12, with both builds compiling early | 76 → 47 | 154 → 110 | 52 → 121 |
| Both builds as shipped, at 3 trades a second, with that hold and beat | 35 → 19 | 40 → 25 | 19 → 16; p99 33 → 66 |

The last row is how busy the 15th largest institution is at 83 trades a second. The ten or so above it are held, and their trades wait up to 200 ms longer.

| A second, in the fourth row | Wakings | Packets sent | CPU, ms |
|---|---|---|---|
| An institution's leader | 73 → 50 | 86 → 57 | 44 → 32 |
| Its follower | 28 → 17 | 27 → 16 | 21 → 11 |
| Its spare | 13 → 2 | 14 → 2 | 12 → 4 |
| A hub's leader | 204 → 166 | 234 → 189 | 89 → 69 |

That leader now makes 13 entries a second. Of its packets 13 are appends, 14 link messages, 5 bare acknowledgements, 3 news of a commit, and most of the rest go to its client.

**Holding, not beating.** On a beat of W, work that comes λ times a second makes nearly 1/W entries. Held for W from its first arrival it makes 1/(W + 1/λ), which at an institution is about half, for the same longest wait.
It costs one more waking an entry. Hubs are never idle, so they keep their beat. Institutions with a fund had been paced as hubs, at three times a leaf's cost. A burst of 8 entries held a desk's short run of payments, which a test noticed, so it is 64.

**Followers.** A spare was woken far more than four times a second: whenever its leader had new work it was told to watch, and digests came from both peers. Now it hears once a second, digests ride on acknowledgements,
and a follower applies a dozen entries at one waking. Any client's call there undoes all that for 4 s.

**Thresholds.** At four sales a second, 200 calls take 50 s, so a burst ran in the interpreter while the compiler worked. The first 79 cores were measured on warm processes, and did not show it.
0.05 gained no more than 0.15, and 0.2 costs about 0.4 s more compiling at the start. Lowering them only for our own and Netty's code gained a little less.

**Short packets.** Netty's buffers, queues and promises were a quarter of a replica's time, and the cipher 4%. Packets of up to 8 KiB now call the TLS engine directly, in buffers that all connections share.
The library still does the handshake, long packets and full sockets.

## Spending the wait

On 216 machines at 5,000 a second (`6fa8df3e`), one run changed the pace every 20 to 30 s. The hubs' compilers took about 35 cores at first and 4 at the end, which flatters the later rows.

| Root, hub, institution with funds, leaf: ms | Cores | p50, ms | p99, ms |
|---|---|---|---|
| 5, 12, 16, 40 | 64 to 72 | 220 | 328 |
| 3, 8, 12, 30 | 61 to 64 | 175 | 266 |
| 3, 8, 12, 45 | 54 to 56 | 191 | 286 |
| 5, 16, 16, 55 | 46 | 248 | 377 |
| 3, 6, 10, 20 | 55 to 60 | 140 | 216 |
| 5, 12, 16, 40 | 50 | 208 | 307 |

We shipped 5, 16, 20 and 65, a step beyond the fourth row. A leaf holds for 10 ms less at each level below the third, since deep routes make the p99.
**A wrong guess:** from the local model we expected p50 to rise to 280 ms, and held back. On the real machines it did not rise at all, probably because they were a third less busy.

The hubs' compilers now start at a fifth of their thresholds and inline less. In one pair of runs at 8,000 a second on saturated cores, a hub's leader compiled for 24 ms a second after the warm-up in place of 159, and its loop took 98 in place of 125.

## Failover and rest

In the test rig, 16 pauses of an idle cash root's leader took 212 to 455 ms to mend, and 212 to 453 before these changes. On real processes and a busy machine, three runs of `scenario failovers-in-turn`
took 236 to 560 ms a ledger, and one run of the earlier build 289 to 355. Three of the 21 were over 400 ms, all at roots, and we did not trace them.
An idle hub's three replicas took 8 ms a second in place of 12, and a nearly idle institution's 13 as before.

The run on 216 machines had about 60 elections, where the earlier one had two. They came several at a time from one machine, and that build was the first whose leaders leave a robbed machine, which is the likely cause.

## What lost

| Option | Result |
|---|---|
| The optimising compiler at institutions, 70 to 100 s into a run | 140 ms a second against 49; 100 with less inlining; 116 with low thresholds too, where the loops alone took 36 against 46. It needs about 10 s of compiling for each process, which takes a quarter of an hour of burst to earn back |
| Deeper inlining in the quick compiler | 3 to 5% off the loops, for 2 s more at the start and 7 MB |
| Netty's pooled allocator, no recycler, no access checks; an unmoved class archive; no customised method handles | Within noise |
| `O_DSYNC`; `O_DIRECT` | 266 and 208 µs of CPU for a page, against 266 for a write and a sync |
| **Blanking a segment in pages, not megabytes** (kept) | 214 µs. Linux caches a file in the pieces that wrote it, and a sync walks the whole piece |

Not built: one connection for both directions, since an institution's packets are further apart than TCP waits to acknowledge; and hubs that beat in step with their parents, which on paper saves two cores.
An ahead-of-time cache of profiles needs a training run for each jar and JDK, and would still leave the compiling to be done.

The goal of 25 cores is missed. By our estimate over half of what is left at an institution's leader goes with each instruction and not with each entry: reading it, answering, applying, and sending its outcome.
