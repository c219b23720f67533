# The speed of 0.2.0

These were the figures for one machine when 0.2.0 was released, and [the manual](../docs/reference/performance.md) has today's.

The machines are virtual, with 32 AMD EPYC cores and 125 GB. Every run had a fresh seed, went through the public API with three replicas, fsync and TLS,
and passed every check. The full network's 2,001 replicas are packed into 15 processes with 48 loops, and the driver runs beside them. About 4% of the trades offered cannot settle.

## The rate held

```sh
./tidewater workload full-spikes work/spikes --rate RATE --seconds 120
./tidewater bench --workload work/spikes --out work/result
```

**It has held 51,000 and 56,000 offered a second for two minutes, with spikes to 102,000, where 0.1.0 holds 24,000.** A slow spell of the disk spoiled one run in three, and the aim of 100,000 is missed.
These are all the runs of one sitting, in which the two took turns on one fresh machine. After a miss of 1 s a build was offered less, and 0.1.0 was offered more until it missed.

| Build | Offered | Settled a second | Share of the ideal count | p50 | p99 | CPU a trade: nodes; driver |
|---|---|---|---|---|---|---|
| 0.1.0, `daf203f` | 22,000 | 21,007 | 100% | 245 ms | 790 ms | 875; 132 µs |
| `021fad74` | 56,000 | 53,453 | 100% | 274 ms | 784 ms | 392; 42 µs |
| 0.1.0 | 24,000 | 22,920 | 100% | 207 ms | 530 ms | 774; 130 µs |
| `021fad74` | 56,000 | 53,325 | 99.8% | 338 ms | **14,706 ms** | 359; 40 µs |
| 0.1.0 | 26,000 | 24,358 | **98.1%** | 441 ms | **For ever** | 689; 106 µs |
| `021fad74` | 51,000 | 48,661 | 100% | 337 ms | 918 ms | 397; 45 µs |

In the fourth row the disk took only 300 to 400 MB a second for 15 s. The network then settled 84,000 a second until it had caught up.
In the last, other tenants took up to 7% of the cores. A run needs about 30 GB of disk.

**A cold start misses.** `full-ramp --rate 34000 --seconds 90` with `--warm-up 0` climbs from 5,000 a second to 48,000. Its p99 was **1,457 ms**:
up to 7.8 s in the first 15 s, while the JVMs compiled, and at most 748 ms in any five seconds after that (`021fad74`, one run).

## The roofline

| Limit | Allows, a second | Why |
|---|---|---|
| Processors | About 84,000, in a steady stream | That is the rate at which a backlog drains, with the machine full |
| A spike of twice the rate | About 60,000 on average | The second of excess must drain within the wait that is allowed |
| The disk | About 130,000, or 35,000 in a slow spell | A trade writes about 10 KB over all replicas. These disks take 1.4 GB a second, but under 400 MB at times, as after 30 GB of new blocks |

Applying entries, which all three replicas do, is about 42% of the nodes' time, and system calls 20%. The floor that we derived for a trade is 65 µs.
The journal has what each change gained, [on the disk and the beats](syncing-beside-the-loop.md) and [in applying](cheaper-applying.md).

## At 5,000 a second, with faults

```sh
./tidewater workload full work/full
taskset -c 0-15 ./tidewater bench --workload work/full --out work/result --faults SEED
```

With seven processes killed and seven paused in a minute, it settled 100% of the ideal count, with a p50 of 165 ms, a p99 of 820 ms and a worst wait of 2.0 s.
That is one run of `bf5b62ab` on 16 cores, with other checks on the rest.

## Thirty ledgers on eight cores

One sitting of `8c1560b2` on a fresh machine, with everything on the same eight cores, clients included. These are all its runs, and each passed every check.

```sh
./tidewater workload medium-hot work/hot --rate RATE --seconds 30
taskset -c 0-7 ./tidewater bench --workload work/hot --out work/result --warm-up 25
```

**With one dealer's account in half of all trades, it settles about twice what one PostgreSQL database does.** Twice is not dependable, and the aim of four times is missed.
The two took turns, and a miss of 1 s lowered the next offer. Spikes reach 1.8 times the offer.

| Offered | Settled a second | p50 | p99 | CPU a trade | PostgreSQL's run before: settled a second; p99; CPU a trade | Ratio |
|---|---|---|---|---|---|---|
| 31,000, in a trial of 12 s | 28,132 | 276 ms | 903 ms | 238 µs | | |
| 29,000 | 27,221 | 246 ms | 848 ms | 224 µs | 13,329; 11 ms; 488 µs | 2.04 |
| 29,000 | 27,185 | 319 ms | **1,161 ms** | 250 µs | 12,188; 12 ms; 542 µs | Not held |
| 27,000 | 25,308 | 230 ms | 534 ms | 210 µs | 13,278; 11 ms; 493 µs | 1.91 |

PostgreSQL 15 had one primary and two standbys, and waited for one of them. A trade was one transaction over 12 balances, from 64 workers in a closed loop for 15 s.
It had no dealer, spikes, short parties, TLS or client protocol, and one party sees every trade. That benchmark is not in this repository.

The nodes' CPU for a trade is about half of 0.1.0's, and the aim of 100 µs is missed. The builds took turns on `medium`, each near its own capacity, for 15 s with `--warm-up 20`:

| Build | Offered | Settled a second | p99 | The nodes' CPU a settled trade |
|---|---|---|---|---|
| 0.1.0, `daf203f` | 18,000 | 16,648 | 976 ms | 385 µs |
| `8c1560b2` | 38,000 | 34,652 | 1,967 ms | 208 µs |
| 0.1.0 | 18,000 | 16,616 | 784 ms | 376 µs |
| `8c1560b2` | 38,000 | 34,751 | 544 ms | 186 µs |

The processors are the limit, and over half of the nodes' time is applying entries at three replicas. [The journal](busy-loops.md#the-dealer) has the profile.
