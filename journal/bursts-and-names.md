# Bursts, tight cash and trades by name: the first figures

**Decision: `bench` has workloads for an auction, for tight cash and for dated trades, and can send any workload by name.** [Benchmarks](../docs/reference/benchmarks.md) defines them.
Every run below had a 32-core virtual machine to itself, and used seed 7. Each is a single run unless three are shown. "Stolen" is the time that its cores waited for their host.

## The workloads

| Choice | Why |
|---|---|
| A settlement date is `bench --due`, and not a column | The headers of `trades.csv` are fixed, and older releases must read the same files |
| With tight cash, the richer of two firms buys seven times in ten | Reasoned. After its large purchase a firm would otherwise stay poor, and the run would measure a lasting shortage. This way a plain settler never waits |
| A slow spell is a script around `bench`, `experiments/spell/run` | It needs `taskset` and a C compiler |

## What the keeper, the index, the allocator and the seals cost together

By ticket, before any work on speed. Each settled 100% of the ideal count.

| Workload | `92ed2d29` | `ea7b11fe` |
|---|---|---|
| `full-spikes`, 50,000/s for 40 s: nodes' CPU; p99 | 502 µs; 1.3 s | 601 µs; 4.0 s |
| `full-auction`: nodes' CPU; worst wait | 520 µs; 25.9 s | 753 µs; 37.8 s |
| `full-tight`, 30,000/s for 30 s: nodes' CPU; p99 | 634 µs; 0.5 s | 825 µs; 2.3 s |

The auction settled only 2,500 in its first second, against 9,600 a second before it.

## What shared turns gained

[Those changes](shared-turns.md) together, by ticket, on `full-spikes` at 50,000/s for 20 s. The host was busy, with 63 to 280 s stolen from each run, so both builds were past their capacity.

| Build | Nodes' CPU a settled trade, µs | Share of the ideal count | p99, s |
|---|---|---|---|
| `01516221` | 1,053, 736, 792 | 80.3, 99.7, 94.2% | For ever, 14.1, for ever |
| `e76f4e58` | 551, 577, 566 | 100, 99.8, 100% | 5.4, 16.7, 3.8 |

## Against 0.3.0

The same workload, taking turns on a quieter host. Every run settled 100% of the ideal count. A trade is 5% cheaper, but **waits longer**, and neither build holds 1 s.

| Build | Nodes' CPU a trade, µs | p50, ms | p99, ms |
|---|---|---|---|
| `92ed2d29` | 530, 511, 507 | 801, 430, 413 | 1,972, 1,173, 1,181 |
| `48e2615d` | 483, 484, 472 | 713, 746, 649 | 1,890, 1,810, 1,593 |

## By name

| Run | Build | Result |
|---|---|---|
| `full` at 5,000/s, `--faults 1` | `ac61cb5f` | 100% of the ideal count, p99 652 ms, and every check held |
| `full-spikes` at 50,000/s for 30 s | `ac61cb5f` | **It collapsed:** 59.5%, and 175,197 parties were told late |
| The same, once guesses outlasted a backlog | `e71daa04` | 60.2%, and 51,606 were told late. This was [mended](bugs/overload-by-name.md) |

| Share of the ideal count | `92ed2d29` | By ticket | By name |
|---|---|---|---|
| `dealer`, at `ac61cb5f` | 100.1% | 99.1% | **98.6%** |
| `backlog`, at `e71daa04` | **95.1%** | **96.1%** | **95.3%**, and 94.6% at `ac61cb5f` |
| `thin-market`, at `ac61cb5f` | 101.0% | | 102.2% |
| `chains`, at `ac61cb5f` | | | 100% |

We had put `backlog`'s earlier miss down to a busy host. That was wrong: it misses on an idle one too, and did in 0.3.0.

## Upgrades and rebuilds, on `medium` at 5,000 a second

| Run | Build | Result |
|---|---|---|
| `--roll` | `ac61cb5f` | Every check held. Pauses of **3.3 to 6.4 s**, and p99 9.2 s, with 260 s stolen |
| `--roll --faults 1` | `ac61cb5f` | Every check held. Pauses of **1.3 to 5.8 s**, and p99 6.5 s, with 103 s stolen |
| `--wipe largest-custodian --wipe-keeper` | `e71daa04` | It served again in 16.8 s, and 100% of the ideal count settled |

## Every role wiped

`medium` at 5,000 a second for 36 s, at `7188875b`, two runs at a time on 13 cores each. No trade was half done, and no suspense was left.
**All twelve failed the checks of balances,** in two cases each. So did six runs with no wipe beside them: the flat book could bring back a stale balance, until `942c6ab5`. The simulator had missed it, since its amounts are small.

| Seconds until it served again | Fund | Institution | Custodian | Bank | Depository | Cash root |
|---|---|---|---|---|---|---|
| `--wipe`, by ticket; all settled 100% | 10.4 | 13.8 | 9.8 | 9.7 | 10.5 | 12.3 |
| `--wipe-keeper`, by name; 85 to 99% | 22.9 | 25.3 | 19.9 | 19.2 | 18.0 | 18.1 |

Those six were by name, on 6 cores. `backlog` settled **93.7%** of the ideal count, `dealer` **98.7%**, and `chains`, `thin-market`, `oversold` and `late-buyers` 99.9% or more.

## After one line for pacing

| Run | Build | Result |
|---|---|---|
| `full` at 5,000/s by ticket, `--faults 1` | `5ce46644` | 100%, p99 645 ms |
| `full-spikes` at 50,000/s for 30 s, by name | Just before `25f85ee4` | 96.4%, 704 µs, nobody late, 57 expired |
| The same at 25,000/s for 20 s, with over 600 s stolen | `5ce46644`; the same | 94.3% with 4,452 expired; 94.8% with 7 |

We expected the rewrites of hubs, books, turns and the clients' path to halve a trade's cost. Each gained 10 to 20% in a test of its own, and together they gained **nothing** that `full` shows: 498 µs by ticket before, and 502 after, in single runs.
By name it fell from 704 µs to 569. The host's own speed varies by more than any of these gains, so compare only runs that took turns.

## Again, at `c52189c4`

All were by name, and every check held.

| Run | Result |
|---|---|
| `full` at 5,000/s for 40 s, `--faults 3` | 100% of the ideal count, p99 630 ms |
| `backlog` and `dealer`, on 16 cores each | 100% |
| `--wipe-keeper` for the six roles, three runs at a time on 10 or 11 cores each | Each served again in 20 to 40 s. Only **58 to 86%** settled, and up to 34,234 accepted trades expired |

## At 50,000 a second

`full-spikes` at 50,000 a second for 20 s, with keepers, in 9 processes. The aims of 100,000 a second, 200 µs and a p99 of 1 s are all **missed**.

| Build | By | Share of the ideal count | p99 | The nodes' CPU a trade |
|---|---|---|---|---|
| `81cdd9bd`, with the JDK's own inlining | Ticket | 100% | 1.7 s | 502 µs |
| `81cdd9bd` | Name | 100% | 2.8 s | 569 µs |
| `4588c326`, three runs on a busy host | Ticket | 99.7, 100, **97.6%** | 10.7 s, 8.7 s, for ever | 643, 685, 854 µs |
| 0.3.0, taking turns with those | Ticket | 100, **70.0, 90.7%** | 13.8 s, for ever, for ever | 636, 1,331, 895 µs |
