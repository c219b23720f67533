# The speed of 0.1.0

These were the figures for one machine when 0.1.0 was released, and [the manual](../docs/reference/performance.md) has today's. [Benchmarks](../docs/reference/benchmarks.md) defines the workloads, checks and figures, and
[separate machines and footprint](../docs/reference/scale.md) has the rest.

Every run went through the public API with three replicas, fsync and TLS, and passed every check. All but the one
[at 36,000 a second](#the-highest-rate) settled 100% of the ideal count. The rate is below the offer because about 4% of trades cannot settle, and because
it includes the last trades' wait.

| Machine | Hardware | A lone sync | Syncs a second, 33 writers |
|---|---|---|---|
| A | Virtual, 32 AMD EPYC cores, 125 GB | 0.10 ms | 42,000 |
| B | Fresh virtual machines of the same size | 0.13 to 0.21 ms | 20,000 to 35,000 |

The syncs were timed at `4b08fce`. For the full network, the 2,001 replicas are packed into 15 processes with 48 loops, and the driver runs beside them.

Before the runs of `2110c82` and `0aed63f` on B we wrote once to 100 GB of its memory, because a fresh machine's first runs were otherwise several times
slower. During those runs its host took back at most 0.6 cores on average.

## Ten minutes, and thirty

One run each, at 5,000 trades a second with 50 fresh balance reads a second. Builds and tests ran at a lower priority beside the first four minutes of
the shorter one, and beside all of the longer one, at a load average of 45 to 85. That one is older than the present packing, and has not been repeated.

```sh
./tidewater workload full work/full --seconds 600      # or full-regulars, and 1800
./tidewater bench --workload work/full --out work/result --warm-up 12 --every 60 --reads 50
```

| | `full` for ten minutes | `full-regulars` for thirty |
|---|---|---|
| Commit; machine | `dca5943`; A | `d348113`; A |
| Settled; a second | 2,880,138; 4,796 | 8,639,620; 4,798 |
| Wait: p50, p99, worst | 88 ms, 254 ms, 895 ms | 136 ms, 652 ms, 4.5 s |
| The worst minute's p99 | 411 ms, in the first; 113 to 219 ms afterwards | 2.8 s; three minutes were over 1 s |
| Reads: p50, p99 | 26 ms, 89 ms | 37 ms, 227 ms |
| CPU a trade | 2.87 ms | 2.65 ms |
| Elections | 0 | 0 |
| Disk, over all replicas | 1.63 GB a minute, once the logs are full | 1.63 GB a minute, which is the [history](../docs/internals/history.md#sizing) |
| Heaps after collection, first and last minute | 4.0 and 6.2 GB, as most trades open a new balance | 3.3 and 3.8 GB |

The ten minutes just miss the goal of 250 ms, which the same run met with 187 ms on an idle B at `2110c82`. Reads miss theirs of 50 ms.

Ten minutes of `full-ramp` at the same average climb to 7,100 a second, with spikes of twice that. On A at `8261345`, with builds and tests beside it at a lower priority,
4,796 settled a second, with a p50 of 68 ms and a p99 of 198 ms. Its 100 reads a second had a p99 of 79 ms.

Those heaps count garbage that has not been collected yet. In the long run we forced a full collection in three processes after 17 and 27
minutes. What was live went from 313 to 311, 279 to 277, and 28 to 29 MB. Outside the heap, the index of finished instructions grows.

## Since the first settlement

`full` at 28,000 a second for 45 s on one B, with the two builds taking turns. Each of three pairs replayed the same files,
drawn with a fresh seed. Cells give the median and range of all three runs.

```sh
old/tidewater workload full work/full --rate 28000 --seconds 45   # old and new are checkouts
old/tidewater bench --workload work/full --out work/old --warm-up 12
new/tidewater bench --workload work/full --out work/new --warm-up 12
```

| Commit | Settled a second | p50, ms | p99, ms | Worst, ms | CPU a trade, ms |
|---|---|---|---|---|---|
| `a9e14cc`, the [first settlement](first-settlement.md) | 26,407 (25,633–26,416) | 675 (633–2,124) | 1,235 (1,200–3,469) | 1,905 (1,876–4,417) | 0.93 (0.89–0.93) |
| `0aed63f` | 26,535 (26,519–26,540) | 237 (233–308) | 441 (440–671) | 711 (662–1,084) | 0.85 (0.83–0.85) |

`0aed63f` met the goal of 25,000 a second within a second in every run, and `a9e14cc` in none. The host took back
0.6 cores during the slowest run of `a9e14cc`, and at most 0.2 during the other five.

Each build packs the network in its own way, and most of the gain is from [how ledgers share loops](leading-together.md).
It does not carry over to a network in which each replica has a process.

The fixes since then cost nothing that shows. These two also took turns on a B, with a fresh seed for every run. An untimed run of each came first,
and that of `d4402e9`, on fresh memory, had a p99 of 1,602 ms.

| Commit | Settled a second | p50, ms | p99, ms | Worst, ms | CPU a trade, ms |
|---|---|---|---|---|---|
| `d4402e9` | 26,514 (26,499–26,543) | 256 (251–323) | 472 (466–701) | 729 (707–1,041) | 0.83 (0.83–0.85) |
| `f930e8f` | 26,528 (26,508–26,545) | 265 (257–317) | 527 (483–621) | 878 (716–1,011) | 0.83 (0.82–0.84) |

## The highest rate

The highest rate that has lasted is the one above. One run of `full` was offered 36,000 a second for 60 s, on B at `2110c82`, and did not hold it:

| Seconds | Settled a second | p99, ms | The nodes' cores |
|---|---|---|---|
| 0 to 10 | 32,409 | 638 | 21.5 |
| 10 to 20 | 34,715 | 571 | 21.1 |
| 20 to 30 | 27,702 | 2,853 | 16.4 |
| 30 to 40 | 21,316 | 7,679 | 10.0 |
| 40 to 50 | 31,847 | 11,943 | 19.9 |
| 50 to 60 | 42,000 | 17,919 | 22.4 |

It settled 93.9% of the ideal count, with no election. The cause is not known. The processors went idle, which points to the disk or
to [admission](../docs/internals/overload.md), and the fall began about when the logs first fill and snapshots start.

## Shapes of traffic

Single runs with fresh seeds, at 5,000/s for 20 s, on B at `0aed63f`.

```sh
./tidewater workload full-spikes work/spikes --seconds 20
./tidewater bench --workload work/spikes --out work/result --warm-up 12
```

| Workload | Settled a second | p50, ms | p99, ms | Worst, ms | CPU a trade, ms |
|---|---|---|---|---|---|
| `full-spikes` | 4,682 | 106 | 220 | 363 | 2.97 |
| `full-ramp` | 4,680 | 111 | 215 | 326 | 2.73 |
| `full-hot` | 4,683 | 109 | 194 | 278 | 2.70 |
| `full-deep` | 4,669 | 148 | 205 | 260 | 2.33 |

With 200 reads a second, three runs of `full` for 15 s at `cb91253` had a p99 of 246 ms (228–263) for trades, and 85 ms (83–93) for reads.

## Wait against load

![p99 wait against offered load](wait-against-load.svg)

Each line is one run of `full-stairs` on B, and each point a step of three seconds, so a point shows no
lasting rate. One is at `0aed63f`. The three at `0ed322e` were on other machines of that kind, whose memory had not been written to first. `experiments/speed/plot.py` draws the plot
from [the data](wait-against-load.csv).

```sh
./tidewater workload full-stairs work/stairs --rate 22000 --seconds 30
./tidewater bench --workload work/stairs --out work/result --warm-up 12 --every 3
```

## A leader killed

One run of `full` at 5,000/s for 56 s, on B at `0aed63f`, with
`--kill-leader depository,central-bank,largest-custodian`. Ten full seconds of load followed each kill, and no trade was lost. A killed process's connections close,
which starts an [election](../docs/internals/replication.md#failover) at once. A machine that loses power or is cut off
costs about a second more, and is not measured here.

| Leader of | p50 over the next 10 s, ms | p99, ms | Worst, ms |
|---|---|---|---|
| The depository | 112 | 222 | 373 |
| The central bank | 102 | 208 | 362 |
| The largest custodian | 107 | 232 | 428 |

## Beside PostgreSQL

`medium` (30 ledgers) for 15 s, and three designs on PostgreSQL 15 for 8 s each in a closed loop, one after another
on the same 8 cores of B, clients included. Each PostgreSQL primary has two standbys. Its trades are all funded, and it
has no client protocol. That benchmark is not in this repository. Single runs, at `2110c82`.

```sh
./tidewater workload medium work/medium --rate 16000 --seconds 15
taskset -c 0-7 ./tidewater bench --workload work/medium --out work/result --warm-up 12
```

| Design | Settled a second | p99, ms | CPU a trade, ms | The first row's rate over this |
|---|---|---|---|---|
| Tidewater, offered 16,000/s | 14,842 | 484 | 0.43 | |
| Tidewater, offered 20,000/s, which is too much | 18,553 | 1,706 | 0.37 | |
| A two-phase commit for each trade, over 8 of 29 databases | 1,387 | 340 | 5.25 | 10.7 |
| One database for everyone, a transaction for each trade | 13,545 | 11 | 0.48 | 1.10 |
| Batches of 20,000 trades, netted into one two-phase commit | 252,259 | 110 | 0.03 | 0.06 |

The goal of twice the single database is missed: it would leave 0.30 ms of CPU for a trade. In all three of those designs one party sees every trade.

## The cost of history, holds and credentials

`c53ea97` has no history on disk, holds or scoped credentials. The goal is to lose at most 5% of its rate. These are three alternating pairs on B, offered 20,000/s for 15 s:

| Commit | Settled a second | p50, ms | p99, ms | Worst, ms | CPU a trade, ms |
|---|---|---|---|---|---|
| `c53ea97` | 18,352 (18,253–18,422) | 446 (396–717) | 895 (741–1,770) | 1,351 (1,099–2,796) | 1.23 (1.19–1.24) |
| `485d62e` | 18,154 (18,144–18,293) | 427 (404–499) | 804 (782–1,072) | 1,180 (1,108–1,609) | 1.21 (1.21–1.23) |

At this load the rate is 1.1% lower (0.3 to 1.5% by pair), and CPU a trade is the same within its range. That is net of the
[cheaper commits](cheaper-commits.md), which `485d62e` also has. Its young generation was a quarter of today's. Both commits are older than the present packing.

## The bottleneck

From timings of each loop's turns at 36,000/s on B, with today's packing at `63add56`, and from profiles on 8 cores of A at about that commit.

**At 5,000/s it is turns.** A trade is some twenty commits in a row, and each waits for turns of two loops,
whose syncs queue at one disk. A loop turns as often as it can, so CPU a trade falls threefold as the load fills its turns.

**In a burst it is the loops that lead institutions.** They work 78% of the time and wait for their syncs for 18%, and turn 144 times a second, where
those of custodians and banks turn 430 times. About 25 cores are busy, and the disk takes 500 to 700 MB a second. The profile is flat. Its largest part is applying entries,
which all three replicas do and which is mostly cache misses.

**Pauses add to the tail.** A collection stops a process for about 40 ms, three times a second over all 15. A snapshot holds a root's loop for 70 to 130 ms.

**No root is the limit yet.** A root's leader works 47% of the time, and waits for its syncs for 27%.

## Ten times the network, on paper

That is 6,670 ledgers, 20 million sub-accounts and 50,000 trades a second. None of this is measured.

| Part | What changes | What it needs |
|---|---|---|
| Institutions, custodians and banks | Ten times as many, each as busy as now | Their own machines. A ledger knows only its neighbours, so nothing in it grows |
| A root's loop | About 65% busy besides its syncs, with no room for a spike | A second log. Trades do not interact at a root except through omnibus balances, so it could be split by hash, with each balance shared out among the parts. This is not built |
| A root's links | 400 custodians or 250 banks | A leader visits every link in each turn, and the cash root every lane for each attempt. Both would have to visit only the active ones, or a tier of sub-custodians must keep the fan-out near 40 |
| Attempts in flight | 50,000 at a wait of 1 s | Half of the default limit of 100,000 |
| Used attempts, which a root keeps for 10 s | 500,000 | About 20 MB. A snapshot serialises them on the loop with the book, and would have to be taken in parts |

The journal has the designs that were tried: [cheaper commits](cheaper-commits.md) and [leading together](leading-together.md).
