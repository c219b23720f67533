# What 0.6.0 costs

## After the fixes for losses and cards

Did the epoch, the new rules for cards and the small fixes slow the brief's burst? The two builds took turns on one idle 32-core machine, three times each.

```sh
./tidewater workload full w --seconds 40 --seed 20270110
./tidewater bench --workload w --out r --by-name --faults 11
```

| Build | Settled, % of the ideal count | p50 wait, ms | p99 wait, ms | The servers' CPU a trade, ms |
|---|---|---|---|---|
| `6aef3980` | 100; 100; 100 | 464; 313; 312 | 1,143; 882; 1,025 | 4.16; 4.23; 4.30 |
| `3f4b1993` | 100; 100; 100 | 319; 310; 326 | 1,263; 1,205; 895 | 4.29; 4.21; 4.29 |

Every check held in all six runs, and nobody was told late. The first run of `6aef3980` waited long for its host's processors.

The processor time is the same. The median p99 is 18% higher, and the ranges overlap, so three runs cannot tell whether that is a cost. Each build missed the limit of 1 s in two runs of three. The fixes were not timed one by one.
