# Two visits for an entry

This follows [shared turns](shared-turns.md). The aim was 70 µs a trade for all but applying and the clients' path, at 100,000 a second. **That is not shown.** No run has reached that rate, and at 12,000 a second on a quarter of the network these parts take about 150.

## Each change

`experiments/speed/profile` ran 168 ledgers by ticket on 8 cores, once for each column. Other work shared the machine's memory and disk, and applying, which did not change, moved by 14%.
So the counts are sound, and of the times only the sockets' gain is clear of the noise. The changes were timed together, but each falls in rows of its own.

| µs a trade | Before | After | After, with some smaller changes | The change |
|---|---|---|---|---|
| Raft, links and turns | 68 | 59 | 59 | Only the last of a commit's answers wakes its leader. Only links that have moved are visited |
| Sending to peers, and reading | 32 | 20 | 18 | One system call for each host in a turn, through the thread's own buffers |
| The keeper's process | 18 | 13 | 14 | The same |
| The log's writes and syncs | 26 | 25 | 25 | Ticks and timers keep to the beat. Funds' parents are packed with the hubs, whose beat they have |
| Snapshots, the collector, waking and marks | 31 | 35 | 41 | None |
| **Those together** | **175** | **153** | **157** | |
| Applying | 228 | 197 | 210 | None |
| Wait: p50, p99, ms | 394, 671 | 296, 474 | 286, 600 | |

| Counted at the loops of institutions | Before | After |
|---|---|---|
| Visits for an entry: at its leader, at its follower | 4.3, 2.8 | 2.0, 1.0 |
| Syncs a second | 130 | 52 |

**A wrong guess.** We expected half the visits to cost half as much. But each of an entry's frames still finds its replica cold, and the misses only moved there. The row is about 120 µs an entry over three replicas, and no function has a tenth of it.
A beat bounds the entries, so the row falls as the rate rises. `full` makes at most about 23,000 a second, which would be 28 µs a trade at 100,000.

## Where the wait goes

Means in ms, from the second run. All but the first are counted from the proposal.

| | Waiting for the beat | The keeper has it | It is committed and applied | Its results leave |
|---|---|---|---|---|
| An institution | 29 | 3 | 11 | 20 |
| A hub or a root | 6 | 1 | 4 | 6 |

On 32 cores at 50,000 a second, the six loops that led institutions were 90% busy while a fifth of the machine was idle. Their commits took 30 ms, and p50 was over 700. One run each:

| Loops that lead; in each process | Beats of hubs and leaves, ms | µs a trade | p50, p99, ms | Note |
|---|---|---|---|---|
| 11; 3 | 15, 45 | 483 | 726, 1,225 | |
| 11; 3 | 10, 60 | 492 | 1,275, 2,302 | Other tenants took cores |
| 8; 3 | 10, 40 | 481 | 1,602, 11,500 | |
| 11; 9 | 10, 40 | 463 | 713, 1,151 | 30 GB of memory, against 56 |

So 32 cores now get 18 loops that lead, with eight in a process. **That has shown no clear gain.** With other changes beside it, `full-spikes` at 50,000 a second took 502 µs, with a p50 of 533 ms and a p99 of 1,695. Before this work it had taken 498 µs, 881 and 1,882.

With 18 loops, `full` at 55,000 a second took 473 µs under beats of 8, 16 and 64 ms, with a p50 of 510 and a p99 of 958. Under the usual beats and the parallel collector it took 506 µs, 567 and 967.
We have no run of the defaults beside those two. Longer beats are the thing to try next, but only under load: `dealer` and `backlog` settle less as the wait grows.

## What the keeper costs

It costs no wait that we can see: it answers from memory, well before the follower has synced. So no keeper trails the commit.
It took 19 µs a trade in the second run, or 4% of the whole: 13 in its process, and 6 at the leader for sealing and bases. The leader's TLS for those bytes is not in that figure.

A root's keeper is trimmed at each new base. The one case in which it was not [is mended](bugs/upgrade-waits-for-keeper.md).

## What lost, or is undecided

| Tried | Result |
|---|---|
| Syncing on the loop while syncs take under 2 ms | About 6 µs less, and p50 259 against 286. It takes 15% of a hub's loop, and loops are the limit on 32 cores |
| A log of 16 times the snapshots, not 8 | No gain in so short a run, and more disk |
| The parallel collector, with 6 GB | 459 µs against 515, but p99 1,135 ms against 784. Both ran on a crowded machine |
| No second sync for a client's batch | Not built. It would save 25 syncs a second at each such host, and give up [a check](bugs/returning-peer-forgets-write.md) |

## A hub with 4,000 absent children

Its three replicas idled at 1.7 cores. They now take 0.10 half a minute after their start, and 0.04 a minute later.
A step reads three flat arrays in place of every link. Children that have never spoken share one question every 5 ms, and those beyond 128 hosts share one dialling every 100 ms. A child dials and announces itself as it starts, so it loses nothing by that.

## A distant third site

A commit waits for one follower and the keeper, so `provision` puts leaders and keepers in the first two sites that are listed. When the near follower is lost, the leader now takes the shorter beats of a distant group after a second.
The price is that losing both near sites takes the keeper too, and needs a [rebuild](rebuilding.md). A leader that an election has put in the third site stayed there until an operator handed over. [Both that and the shorter beats proved wrong](three-sites.md) on the full network.

Six ledgers on local processes, with no delay between sites, traded by name at 300 a second while the first site's processes were frozen. p99 was 827 ms in those four seconds, and 318 in the next.
