# The tail on one machine

**Finding: the tail is the disk.** `full` by name writes 21 KB a trade. The test machine's one virtual disk takes 950 MB a second for a while, and then about 430, which is 20,000 trades.
With its files in memory, the same build holds 40,000 a second with a p99 of 787 ms. **The aim of 48,000 within 1 s on that disk is missed.**

## The problem

On 32 cores the network carried about 48,000 trades a second, but did not dependably hold 24,000 within 1 s. The p99 leapt once or twice a minute, while a third of the cores were idle.

## The trace

[`experiments/tail`](../experiments/tail) times each stage of every entry and every write and sync, and reads the kernel's counters and the collectors' logs five times a second.
It does not follow single trades. It averages each figure over all trades' lifetimes, and again over those of the slowest 1%.

These are `full` by name at 40,000 a second for 40 s, at `5c8981a6e`, on 32 cores. Each is one run, and both waited over a minute in all for their host's processors. A cell is for all trades, and then the slowest 1%.

| | On the disk | In memory |
|---|---|---|
| p50; p99, ms | 1,461; 12,064 | 438; 787 |
| **A sync of the log, ms** | **25; 53** | 0; 0 |
| A hub's entry: waiting for it, ms | 18; 22 | 10; 12 |
| **Its commit** | **99; 141** | 11; 15 |
| Its digest, and then its keeper | 29; 27 | 4; 6 |
| An institution's entry, from waiting to letting go | 249; 309 | 53; 75 |
| A client's wait for a bookmark | 43; 35 | 25; 34 |
| Loops: cores that ran | 15.8; 14.8 | 19.4; 18.5 |
| Cores' worth that waited for one | 3.3; 2.7 | 3.3; **6.5** |
| Idle cores | 10.5; 11.5 | 8.0; 6.2 |
| Of those, waiting for the disk | **7.3; 8.6** | 0; 0 |
| A large process stands still for its collector, % of the time | 3; 3 | 2 or 3; 4 |
| Its longest pause, ms | 69 | 38 |
| The collectors' work beside the loops, cores | 0.1; 0.0 | 0.2; **2.5** |
| The compilers, cores | 0.2; 0.2 | 0.1; 0.1 |
| Page faults, thousands a second | 4; 1 | 1; 2 |
| The busiest loop ran and waited, % | 61 and 8 | 73 and 11 |
| A root's loop ran, % | 20 | 26 |
| The busier keeper's loop ran, % | 28 | 37 |

| On the disk, from second | 0 | 4 | 8 | 12 | 16 | 20 | 24 | 28 | 32 | 36 |
|---|---|---|---|---|---|---|---|---|---|---|
| Written, MB a second | 569 | 703 | 950 | 783 | 742 | 602 | 528 | 426 | 403 | 442 |
| A sync of the log, ms | 7 | 12 | 2 | 2 | 2 | 18 | 41 | 60 | 63 | 44 |
| p99, s | 2.6 | 2.8 | 1.5 | 0.9 | 1.3 | 6.3 | 12.2 | 13.7 | 12.5 | 9.5 |

So no loop, root or keeper is full, and the idle cores wait for the disk. Its syncs slow down as it takes *less*, so the disk changes, and not what is written. These are [the slow spells](syncing-beside-the-loop.md#finding-it) that were met before keepers and names doubled a trade's bytes.

| What 40,000 trades a second write | MB a second | Could it go? |
|---|---|---|
| Three replicas' logs | 319 | LZ4 leaves 0.82 of a hub's batches and 0.66 of an institution's, and Zstandard 0.76 and 0.60. The rest is hashes and secrets |
| History | 152 | A hub's postings deflate to 0.87 |
| The keepers' shared logs | 107 | No: their answers wait for these |
| The keepers' own files, of which bases are 44 | 148 | Only with [one log that is compacted](bytes-on-disk.md#not-built) |
| Blank segments | 46 | With a shorter log, for as many more bytes of snapshots |
| Snapshots | 43 | |

Within 430 MB a second, 48,000 trades could write 9 KB each, and the three logs alone take 8. A real network gives each replica a disk of its own.

## What the disk counts

`experiments/tail/disk` wrote to it alone, in this order, straight after the runs below.

| Files of 8 MB, written in a ring | MB a second, in each 5 s |
|---|---|
| 4 GB, written over | 2,488; 2,929; 2,838; 3,030; 3,011 |
| 4 GB, deleted and written anew | 1,686; 1,460; 1,473; 1,400; 1,483 |
| 14 GB, written over | 1,531; 513; 486; 646; 652; 830 |
| 40 GB | 1,609; 483; 448; 515; 481; 480 |

So it is quick while what is being written fits a cache, which held about 8 GB here, and otherwise takes about 480 MB a second. Deleting does not use that cache up, so reusing the keepers' and the snapshots' files would not put off a spell. A run at 40,000 a second stores over 25 GB.

## Tried at full size

The load is as above. Each row is one run, and the last two also had two marking threads in place of four. The first was on another machine.

| | Waited for the host, s | Settled, thousands | p50; p99, s | A sync of the log, ms | Kept |
|---|---|---|---|---|---|
| As shipped | 88 | 1,354 | 1.5; 12.1 | 25 | |
| A shared host's log of 128 MiB, not up to 512 | 301 | 1,314 | 2.6; 12.5 | 30 | No. The spell came no later |
| That, and each process gives the disk its history, snapshots and keepers' files 512 KB at a time | 13 | 1,536, which is all | 1.8; 4.2 | 21 | No |

The last is the best lead, though its host was much calmer. It only puts the bulk off: history's syncs took 110 ms, and the logs grew by blank segments meanwhile.
It is not safe as it stands. A keeper's shared log grows until its other files are synced, and a start reads that log into the heap.

## On nine cores

A quarter of the network, 190 ledgers, ran on nine cores of a busy machine. Its disk kept up, so these runs show what is left. Equal runs differed by a fifth.

| Tried | Result | Kept |
|---|---|---|
| A host's institutions take their beats in four turns, and not all at once | At 13,000 a second with a beat of 80 ms, a commit and its digest fell from 41 ms to 25. But syncs doubled, the nodes took 5.6 cores against 4.8, and the p99 was the same | No |
| No tick; an institution's beat of 60 ms in place of 80 | p99 713 to 768 and 716 to 749 ms, against 733 to 787, in turns within one run. The shorter beat took 6% more processor time | No |
| A young generation of 3 GB in place of 768 MB | At 18,000 a second, a process stood still for 1% of the time against 2%, and the p99 was 844 ms against 1,087. But an auction took 25 s against 22, and 29 s with 1.5 GB. One run each | No |
| ZGC, at full size | 756 µs a trade against 602, and the same dips | No |

**A short warm-up leaves a leap.** After one long round, the p99 doubled 8 to 20 s into most runs, while the compilers took three times their usual share. After the usual two rounds it did not, in two runs.

**Wrong guesses.** That the leaders' loops were full while their followers idled: that is so only with 280 ledgers on a loop. That three processes' pauses added up to a third of the time: it is a tenth.

## What stands in the way

| Aim | What holds it | The measurement |
|---|---|---|
| 48,000 a second within 1 s | That is 1,000 MB a second, on a disk that sustains 430 to 480 | At 40,000, a p99 of 12 s on the disk and 0.8 s in memory. 48,000 in memory was not run |
| A dependable 24,000 | The same: it needs 500 MB a second, so it holds only while the cache has room | By arithmetic. No run at that rate was traced |
| The slowest 1% in memory | The collectors' threads take 2.5 cores at times, and the loops then wait twice as long for one | The first table. Fewer marking threads were not timed in memory |
| An auction of 900,000 fills in 20 s | It writes about 26 KB a fill, or 1,200 MB a second. It also starts slowly, while its paths are compiled | On nine cores, 420,000 fills took 22 s. The first ten settled under 7,000 a second, and the best five 33,000. None was traced at full size |

The one change that was kept shortens [the longest pauses of an auction](bugs/heap-grows-in-a-pause.md). It does not raise the rate.

## Against 0.6.0

`full --seed 7301 --rate 24000 --seconds 30`, by name, on 32 idle cores. The builds took turns, and every run passed every check. **There is no gain in the wait:** each build had dips in which the nodes' busy cores fell, as in the disk's slow spells. These runs were not traced.

| | p50, ms | p99, ms | The nodes' µs a trade | Sides refused | Waited for the host, s |
|---|---|---|---|---|---|
| `57aff34f9` | 361; 431; 465 | 1,791; 6,620; 2,317 | 861; 812; 819 | 0; 883; 0 | 26; 62; 27 |
| `43beace17` | 315; 364; 690 | 903; 6,171; 4,322 | 841; 803; 746 | 0; 0; 0 | 41; 2; 23 |

One auction of 900,000 fills at `43beace17` (`full-auction --seed 7302 --rate 6000 --seconds 10`) had a p99 of 24 s, **against an aim of 20 s for the last.** Nobody was late, and 89 sides were refused.
It settled 24,000, 17,000, 35,000, 62,000 and 42,000 a second in its five spans. So its slow first 15 s stand in the way, and not the disk's sustained rate. That run was not traced either.
