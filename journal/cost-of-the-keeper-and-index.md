# What the keeper, the index on disk and the allocator cost

Each pair ran in turn on an idle 32-core machine, with default settings. The three changes were timed together, and only the keeper was also timed before the other two.

## 5,000 trades a second, with faults

`workload full --seed 1`, then `bench --faults N` for N of 1, 2 and 3. Every run settled 100% of the ideal count, with none half done and nobody told late.

| Commit | p50, ms | p99, ms | Worst, ms | Nodes' CPU a trade, ms |
|---|---|---|---|---|
| `92ed2d29` | 162, 172, 168 | 571, 601, 744 | 2,365, 1,853, 1,838 | 4.07, 4.51, 4.24 |
| `afcecbcc` | 194, 200, 182 | 804, 647, 742 | 2,169, 3,020, 1,656 | 4.51, 4.89, 4.74 |

That is 8 to 12% more processor time. One earlier pair, with the keeper and neither of the others (`9b6349ff`), gave 3.92 and 4.35 ms, so the keeper is probably most of it.

## `medium` at 25,000 a second, for 20 s

| Commit | p99, ms | Nodes' CPU a trade, ms |
|---|---|---|
| `92ed2d29` | 692, 377, 373 | 0.615, 0.505, 0.503 |
| `e15de58d` | 407, 400, 385 | 0.618, 0.622, 0.546 |

## Short of cash

Four liquidity workloads at a time starved the machine. `chains` then settled 97.75% of the ideal count, `dealer` 93.03% and `backlog` 95.38%, and the other nine over 99%. `92ed2d29` was not run that way.

Those three were then run singly, once each, on a host that was short of processor time. Only `backlog`'s share was recorded.

| Workload | `92ed2d29` | `33edee37` |
|---|---|---|
| `backlog`, share of the ideal count | 96.98% | 96.37% |
| `dealer`, p99 | 4.0 s | Over 1% of those that could settle at once did not |
| `chains`, p99 | 2.3 s | 1.8 s |

So 99% on real processes is not shown, and `dealer` may be worse than it was.

## Found and not yet followed up

- With the cash root down, a keeper that pauses for 0.6 s stops its institution's writes until the root is back. The turn that uncovers it needs the referee, and the keeper's return does not undo that turn.
