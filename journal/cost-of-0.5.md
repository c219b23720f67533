# What the fixes of 0.5.0 cost

`f7c1955e` and `88e04689` took turns on a fresh machine with 32 cores, three runs each. The later one has the one matcher, the rule for a start, the quarantine and the funds' pool of boxes.

```sh
./tidewater workload full work/full --seconds 20 --seed 1
./tidewater bench --workload work/full --out work/result --by-name
```

| Build | Settled, % of the ideal count | p99 wait, ms | The servers' CPU a trade, ms |
|---|---|---|---|
| `f7c1955e` | 100; 100; 100 | 290; 287; 284 | 2.35; 2.29; 2.35 |
| `88e04689` | 100; **no result**; 100 | 277; none; 287 | 1.99; none; 2.13 |

**The second run of `88e04689` was ended at a limit of 170 s,** where the others took 125 to 138 s. Its output was not kept, so it is not known whether it hung, or where. Treat it as a fault until more runs say otherwise.

The runs that ended show no cost at this load. They had no faults, and every trade had a common id. Capacity was not measured.

## With bookmarks, trunks and the budget of work

The same method, on another fresh machine. Every run settled all that it could. `32c39ef4` does not yet have the keeper's sync before each answer.

| Build | p50 wait, ms | p99 wait, ms | The servers' CPU a trade, ms |
|---|---|---|---|
| `f7c1955e` | 180; 177; 170 | 286; 280; 270 | 2.27; 2.10; 2.04 |
| `32c39ef4` | 242; 240; 243 | 383; 378; 385 | 2.48; 2.29; 2.46 |

A trade waits about 65 ms longer, and takes about a sixth more processor time. The three changes were not timed apart.

## The burst under faults

`2d2aee1a` has the keeper's sync too. It ran `full --seed 7 --rate 5000 --seconds 40` by name, with `--faults` 1, 2 and 3. Each run settled all that it could, with every check right and none late. `f7c1955e` was not run beside it.

The p99 waits were 890, **1,366** and 769 ms, so one passed the limit of a second. The servers took 4.25, 4.63 and 4.21 ms a trade.

## With every redesign

The first method, on another fresh machine, with `f2445833`. Every run settled all that it could.

| Build | p50 wait, ms | p99 wait, ms | The servers' CPU a trade, ms |
|---|---|---|---|
| `f7c1955e` | 181; 279; 169 | 289; 552; 268 | 2.34; 2.87; 1.99 |
| `f2445833` | 306; 289; 291 | 683; 575; 583 | 3.09; 2.85; 2.91 |

The second run of `f7c1955e` waited 253 s in all for the host's processors, and the others 6 to 110 s. [The last section](#what-the-fixes-cost) has a later set, with `6d1ad6fa`.

## Ten minutes under faults

`a45120b9` ran `full --seed 7 --seconds 600` by name with `--faults 1`, on one machine with 32 cores: 32 kills and 26 pauses.
It settled 2,879,516 trades, which is all that could, with every check right and none late.
The waits were 431 ms at p50, **2,152 ms at p99**, and 6,572 ms at worst. The servers took 4.45 ms a trade.

`4f6c62cf` ran the same with `--faults 2`: 36 kills and 19 pauses. It **failed a check:** one seller was told 256 ms late. Four sides were refused as `overloaded`, so it settled three trades fewer. Every other check held.
The waits were 447 ms at p50 and **3,190 ms at p99**, and the servers took 4.51 ms a trade. The cause of the late outcome is unknown, since that run's logs were not kept.

## The hardest moments

`f5f4bf7f` ran `experiments/overload/full-size` six times on one machine, with the driver's order restored.

| Run | Settled, % of the ideal count | Late | Accepted, funded and expired | Elections, about |
|---|---|---|---|---|
| `site`, three times | 100; 100; 100 | None | None | 240; 280; 185 |
| `auction`, twice | 99.92; 99.92 | **6 refusals**; none | **1; 1** | 1,650; 190 |
| `cold`, once | 64.58 | None | **183** | None |

The first auction had ten pauses of the collector over 300 ms, the longest a remark of 1.2 s. The second had none.

## The figures that 0.5.0 was released with

These are from one machine of 32 cores. "This release" is 0.5.0.

### The rate held

```sh
./tidewater workload full-spikes work/spikes --rate 40000 --seconds 30
./tidewater bench --workload work/spikes --out work/result --by-name
```

**By name, this release did not hold 40,000 a second with spikes, and it is slower than 0.3.0 is by ticket.** The two took turns on one machine, and every run passed every check. 0.3.0 has no keepers.

| Build | Settled a second | Share of the ideal count, % | p99, s | The nodes' CPU a trade, µs |
|---|---|---|---|---|
| `422dd3ca`, by name | 28,006; 33,690; 32,041 | **98.4**; 100; **97.5** | **For ever; 4.8; for ever** | 713; 608; 651 |
| 0.3.0, `92ed2d29`, by ticket | 36,808; 37,389; 37,513 | 100; 100; 100 | 5.1; 2.0; 0.8 | 614; 612; 572 |

### The hardest moments

These runs are by name. `experiments/overload/full-size` makes the first three.

| Moment | Build | Share of the ideal count | Result |
|---|---|---|---|
| An auction, `full-auction`: 1.5 million fills in 2 s | `f5f4bf7f` | 99.92%; 99.92% | The burst took 105 and 97 s. The first run **failed a check:** six refusals were [told late](bugs/auction-by-name-collapses.md). One accepted trade expired in each |
| A cold start, at 25,000 a second for 40 s | `f5f4bf7f` | **64.6%** | The rest was refused, but **183 accepted trades expired** |
| A site is lost under `full` | `f5f4bf7f` | 100% in three runs | Every check held |
| Ten minutes of `full`, with `--faults` 1 and then 2 | `a45120b9`; `4f6c62cf` | 100%; all but three trades | The p99 waits were **2.2 and 3.2 s**. The second run **failed a check:** one party was told 256 ms late |
| A million trades fall due: `full-dated`, with `--due 60` | Shortly before `9fb2f113` | 100% | All settled in 24.4 s, and every check held |

A build shortly before `9fb2f113` settled 100% of the ideal count of plain `full`, at 35,000 a second for 45 s. The p50 was 361 ms and the p99 637 ms, at 626 µs a trade.

### What the fixes cost

0.5.0 waits for a keeper's sync and a parent's bookmark before it answers. The two builds took turns on one machine, with `workload full --seconds 20 --seed 1` and `bench --by-name`. Every run settled all that it could.

| Build | p50 wait, ms | p99 wait, ms | The nodes' CPU a trade, ms |
|---|---|---|---|
| 0.4.0, `f7c1955e` | 174; 173; 177 | 284; 275; 285 | 2.05; 2.05; 2.18 |
| `6d1ad6fa` | 281; 279; 288 | 525; 545; 742 | 2.74; 2.55; 2.89 |
