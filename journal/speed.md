# Where the speed stops

**Problem.** We aimed at 25,000 trades a second on one 32-core machine and 50,000 on several, with a p99
wait within a second, and reached the first on one of two machines. This page has what we tried after
[overlapping the sync](overlapping-the-sync.md). The current figures are in
[the manual](speed-of-0.1.md).

All runs are of `full`, passed every check and settled 100% of the ideal count. The first two tables each
come from one otherwise idle 32-core AMD EPYC virtual machine, with the two builds taking turns and a
fresh seed for each pair. Only rows of one table are comparable.

## The first version against the baseline

`eafb0e7` is the first commit that settled a trade. Both use 33 loops.

| Load, one pair a row | p50, ms: `eafb0e7`, `a9e14cc` | p99, ms | CPU a trade, ms |
|---|---|---|---|
| 5,000/s for 20 s | 267, 150 | 519, 267 | 3.42, 3.17 |
| 5,000/s for 20 s | 197, 149 | 353, 273 | 3.11, 3.11 |
| 16,000/s for 15 s | 403, 352 | 735, 676 | 1.54, 1.46 |

The baseline waited less in each pair, but there are only three, and the first version also held
16,000/s in its one run. So this does not show that the highest rate rose. A further run of `a9e14cc` at
5,000/s, with no partner, had a p99 of 611 ms, which is worse than either run of the first version.
During that run and the next, the machine's cores waited 130 s for their host, against at most 17 s otherwise.

## Fewer loops than cores

One earlier run had made 21 loops look 15% cheaper than 33. We compared `6d8ef89` with the same commit
packed for three quarters of the cores, at 17,000/s for 15 s. Cells are the median and range of three runs.

| Packing | Settled a second | p50, ms | p99, ms | CPU a trade, ms |
|---|---|---|---|---|
| 33 loops, 12 processes (kept) | 15,550 (15,096–15,654) | 459 (392–897) | 890 (783–1,763) | 1.42 (1.34–1.43) |
| 24 loops, 9 processes | 15,647 (15,584–15,650) | 422 (403–429) | 839 (814–848) | 1.30 (1.26–1.31) |

Fewer loops took 8% less CPU, which is outside the ranges. The wait, which was to decide, did not clearly
improve: in the one slow run of 33 loops the cores waited 200 s for their host, and the other two pairs
went one each way. So the packing stayed. We did not try 24 loops at a higher rate, where the spare CPU might count.

## Another machine

The tables above made 25,000/s look out of reach. On a second 32-core machine, once it was idle, `46b6fce` held every rate that we offered. These are
single runs, and the manual sums up three at 28,000/s. We tried no higher rate.

| Offered | Settled a second | p50, ms | p99, ms | CPU a trade, ms |
|---|---|---|---|---|
| 5,000/s for 30 s | 4,721 | 80 | 193 | 3.09 |
| 14,000/s for 20 s | 13,087 | 118 | 238 | 1.57 |
| 20,000/s for 20 s | 18,686 | 168 | 345 | 1.18 |
| 25,000/s for 20 s | 23,358 | 200 | 406 | 0.99 |

CPU a trade is the same on both machines at like rates, but waits here are about half. Machine and commit both differ, so we do not know the cause.
Our wrong guess was to take CPU a trade as fixed: it falls as batches grow.

## Separate machines

[Separate machines](separate-machines.md#earlier-runs) has the set-up and the table. Three 8-core servers settled 5,000/s with a p99 of 1.2 s. With
27 servers and a driver, 224 cores in all, 15,000/s held, 25,000/s had a p99 of 3 s, and 30,000/s settled
only 22,380 a second. At 25,000/s the roots' loops were 50 to 75% busy, and the others 30 to 50%.

**A wrong guess.** We guessed that a root's leader and its followers took turns at applying large entries,
and built an overlap (`experiments/speed/overlap-apply.patch`) that applies such an entry one turn late,
while the next is replicated. With it, 25,000/s offered gave 20,468 a second and a p99 of 4.5 s, against
21,814 and 3.0 s without. We then saw that the driver's one loop was 95% busy at that rate, so the driver
had been the limit. The later runs had four driver loops, `-Xmn3g` and the patch together. The patch was
not compared fairly until [later](separate-machines.md#what-sets-the-ceiling), and is not shipped.

**A root's profile** had 20% of its samples in `TreeMap.put` and 13% in the method handles of records.
That led to `UsedAttempts` and to written-out `hashCode` methods (`c60a820`). Their gain was not measured alone.

## After history moved to disk

At `821de92`, on the same idle machine, 28,000/s offered gave a p99 of 843 ms (739–923), where `46b6fce` had given 479 ms (459–614). The rate and CPU a
trade are the same. The two sets were hours apart and not alternated. We suspect the disk, which took up to 1.2 GB a second while snapshots began, with one
sync of 549 ms, but have not shown it.
