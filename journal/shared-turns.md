# Shared turns

## The problem

On `full`, over half of a trade's 490 µs was outside applying. The aim is 200 µs in all, and **it is missed.**

`experiments/speed/profile` ran a quarter of that network (168 ledgers, by ticket) at 12,000 a second on 8 cores, and found the same total. Other work shared the machine's memory and disk.
Each column is one run, and adds its change to those before it. Applying did not change, so its row shows the noise.

| µs a trade | Before | One beat for a host | Fewer visits | Leaders gathered, and a larger heap for the keeper |
|---|---|---|---|---|
| Applying | 202 | 212 | 202 | 210 |
| Raft, links and turns | 86 | 95 | 67 | 66 |
| HTTP and JSON | 33 | 40 | 34 | 35 |
| Other sockets, and clients' TLS | 34 | 37 | 32 | 29 |
| The log's writes and syncs | 32 | 33 | 33 | 26 |
| Sending to peers, and reading | 36 | 36 | 36 | 27 |
| The keeper's process | 20 | 21 | 21 | 16 |
| Snapshots, bases and the collector | 17 | 18 | 17 | 17 |
| Waiting and waking | 11 | 11 | 12 | 8 |
| Marks | 4 | 5 | 2 | 1 |
| The compilers | 19 | 29 | 21 | 15 |
| **Outside applying and compiling** | **273** | **297** | **253** | **226** |
| p99, ms | 564 | 598 | 709 | 441 |

The last two columns include about 2 µs of counters that are not shipped.

## The changes

- **One beat for a host.** A small ledger never used up its own beats, so it proposed at once, and each entry cost the host a sync. Now all keep to the beat while the host makes over four entries in one. Alone, this showed no gain.
- **Fewer visits.** Work for the next beat no longer wakes a replica. The next timer is found once an entry, clocks are compared at most every 100 ms, and links, marks and memory are looked at only where something changed.
- **Leaders gathered.** We had assumed that a loop leads all its ledgers or none. Counters showed that after the warm-up up to a third were led elsewhere, so that followers' hosts synced 200 to 270 times a second. With strays handed back, the spare's syncs 45 times. That is probably why the one beat had shown nothing, but we did not time gathering without it.
- **A keeper for each packed operator.** Its loop took 13 µs a trade, which is more than a core at 100,000 a second. The profiled network has one operator, so this was not timed.

## Beats and loops

`full` at 60,000 a second for 30 s on 32 cores, with all of the above. One run each, and none held a p99 of 1 s.

| Loops that lead | Beats of roots, hubs and leaves, ms | Nodes' µs a trade | p99, s | Note |
|---|---|---|---|---|
| 16 | 5, 10, 40 | 640 | 14% unsettled | Other tenants took cores, so this is no fair baseline |
| 16 | 5, 10, 80 | 479 | 3.2 | |
| 16 | 10, 20, 80 | 490 | 7.1 | The disk had a slow spell |
| **11 (kept)** | 5, 10, 40 | 433 | 2.0 | The leaders' loops ran 85% of the time |
| 11, in one process beside the roots' | 5, 10, 40 | 452 | 11.9 | |
| 8, the same | 5, 16, 64 | 403 | 1.4% unsettled | The loops were full, and a quarter of the cores idle |

## What is left

Applying is to fall to about 66 µs, which would leave 134 for the rest, against 226. Most of that is paid for each entry or request, and not for each trade: an institution's entry holds about five instructions here.

- A leaf host still syncs 130 times a second, where its beat needs 50. Ticks do not keep to the beat.
- A sync takes nearly 200 µs of processor time here, a fifth of it for the file's times.
- An entry takes about three visits at its leader and three at its follower, each to cold memory.
- Packets over 8 KiB are gathered and copied by Netty, for about 5 µs a trade.
- One replica of each ledger together write 2.5 KB of log a trade, padding included. At 60,000 a second the disk takes 850 MB a second, and slows in spells.
- The clients' path and the cold start are as they were.
