# Cheaper commits

**Problem.** A profile of `medium` at 15,000/s had 55% of the servers' CPU in applying entries, most of it in cache misses.
In `full` that was 33%, with about as much again in sockets and syncs. Every commit cost three syncs and four to six frames,
and a killed leader cost a second. Machines A and B are those of [the manual](speed-of-0.1.md). A was busy
throughout, and B's hosts took back anything from nothing to 10 cores, so only large differences mean anything. Figures that name no commit were
recorded at `3c249ec`, from builds on either side of the design's own commit.

| Design | Commit | Result |
|---|---|---|
| Flat records, unsorted timers | `201dfcc` | Kept |
| A spare follower, and late news of commits | `35e5c06` | Kept |
| An election when the leader hangs up | `35e5c06` | Kept |
| A smaller young generation | `4b08fce` | Dropped |
| Syncing in the background | `d9b28c5` | Dropped |
| A rest between entries that grows with load | `3354cfa` | Reverted |
| Applying a large entry one turn late | `8b6bf3f` | Reverted |

## Flat records

A lock was a dozen objects behind a `LinkedHashMap`, and timers, matches and accounts were in trees. Now a record holds its own key
in an open-addressed table, and timers wait in unsorted lists until they are near. In one profile each of `medium` at 15,000/s on A,
applying fell from 12,500 samples to 9,600. We had guessed at nearly half. A look-up is still two or three cache misses, and
look-ups are still over a third of applying.

## A spare follower

A commit needs one follower of two. The other now gets 100 ms of entries at a time, and neither hears of commits sooner unless
it has a client. This is `small`, unpacked, on 8 cores of A: the median and range of three alternating runs with one seed.

| Load | Build | p50, ms | p99, ms | CPU a trade, ms |
|---|---|---|---|---|
| 500/s | Before | 125 (118–126) | 192 (182–196) | 15.9 (15.6–15.9) |
| 500/s | After | 79 (66–81) | 134 (125–135) | 14.7 (14.6–14.7) |
| 83/s | Before | 41 (37–56) | 84 (79–111) | 58.6 (56.3–62.8) |
| 83/s | After | 43 (35–47) | 87 (63–107) | 44.3 (43.9–44.9) |

It costs 25 ms once when the prompt follower stalls, and an event stream at a follower runs about 100 ms late. After a leader's death
the spare usually cannot win the election. That led to the next change: followers stand 30 ms apart as soon as the leader's
connection closes. We did not measure failover before it. Its first version let a follower report no leader to a rejoining peer
too early, which broke an assumption of groups of five (mended in `9598890`).

Together with flat records, on `full-stairs` from 5,000 to 50,000/s on B, in alternating runs:

| Build | p99 of the whole run, ms | p99 of the step at 25,000/s, ms | CPU a trade, ms |
|---|---|---|---|
| `5609c97` | 22% unsettled; 8,021; 5,265 | 3,755; 832; 708 | 1.36; 1.02; 0.99 |
| `35e5c06` | 4,838; 1,989; 2,429 (profiled) | 642; 788 | 0.90; 0.87 |

The first run of `5609c97` lost 2.5 cores to its host. History on disk and other features came afterwards, and at `0ed322e` a
trade took 1.03 to 1.11 ms on stairs to 40,000/s. Those stairs are lower, which alone raises the figure, so their cost is not known.

## Syncing in the background

Only 22 of 32 cores were busy at the ceiling, so we guessed that loops standing still for their syncs were the limit. In this
version only the replicas that had logged something waited. It passed 600 simulator seeds. Three alternating runs of `full-stairs` on B:

| Sync | p99 at 4,000/s, ms | p99 at 8,000/s, ms | p99 at 32,000/s, ms | CPU a trade, ms |
|---|---|---|---|---|
| On the loop (kept) | 338; 307; 209 | 452; 381; 263 | 2,413; 1,520; 948 | 1.11; 1.03; 1.05 |
| In the background | 289; 234; 203 | 388; 299; 245 | 2,069; 1,284; 875 | 1.12; 1.16; 1.21 |

It waited about a tenth less, but the machine also grew quieter from run to run, which favours whichever ran second. Over the
whole run p99 was 1,857, 1,488 and 1,211 ms against 2,146, 1,540 and 1,274. It took more CPU, does nothing for a process with one replica,
and adds a state to the safety argument, so we dropped it. The commit is in the history by a merge that takes none of it.

## A rest between entries, and applying late

Four builds ran side by side on B, each `medium` on 8 cores of its own. That overloaded the machine, and none kept up, so the
figures are only a ranking under overload. Both designs were built on the background sync.

| Settled a second | Sync on the loop | Background sync | With a rest | With late applying |
|---|---|---|---|---|
| Offered 18,000/s | 5,814 | 4,380 | 5,033 | 4,531 |
| Again, on other cores | 6,189 | 5,429 | 5,434 | 6,948 |
| Offered 23,000/s | 8,103 | 8,749 | 10,522 | 9,724 |

Each matched or beat its base, by less than one build differs from itself, and neither beat the plain loop every time. Late applying is meant for a root that
is alone on its machine and is the limit. It had [that trial later](separate-machines.md#what-sets-the-ceiling), and lowered no p99.

## The collector

With a young generation of 2 GiB, pauses under load reached 370 ms, and nearly every trade passes through several processes. One
run each of `full` at 24,000/s for 18 s on B, whose host took back less in each run than in the one before:

| Collector | Longest pause, ms | p50, ms | p99, ms | CPU a trade, ms |
|---|---|---|---|---|
| G1, 2 GiB young (kept) | 207 | 958 | 2,253 | 1.00 |
| G1, 512 MiB young | 90 | 699 | 1,628 | 1.02 |
| ZGC | none logged | 1,805 | 17,595 | 1.89 |
| Parallel, 768 MiB young | 108 | 561 | 1,384 | 1.08 |

Parallel waited least, on the quietest machine, but its full collections could outlast a leader's timeout.

We shipped 512 MiB on that evidence, and took it back in `f1cff62`. On A at 28,000/s it gave a p99 of 1,628 ms, against 999 ms with 2 GiB on
the same files, because the trades in flight were promoted: the heaps after collection grew to 12 GB, against 5. Those are single runs
too. The order of the runs on B had probably flattered the smaller size.

## Why B is slower than A

B's syncs take 1.3 to 2 times as long, and its hosts take processor time back. The runs that lost most were the slowest. We
suspected the disk at high rates too, but with the files in memory 27,000/s held p99 under a second only until the host took 7 to 10 cores.
We did not separate the two causes further.

## Not built

Passing EXPECT and READY on before they commit would take up to a third of the commits out of a trade's path. But a link's positions would then
cover messages that a new leader may never have sent, so links would need a second, unreliable lane, and the model a new search.
