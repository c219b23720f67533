# What 0.6.0 costs

## After the fixes for losses and cards

Did the epoch, the new rules for cards and the small fixes slow the full burst? The two builds took turns on one idle 32-core machine, three times each.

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

## After the first work on speed

`6aef3980` and `47073dbf` took turns on one 32-core machine, three times each, on trades that neither was tuned on. Each ran its own `bench`, so the later build also has its new packing and driver.

```sh
./tidewater workload full w --seed 4021 --rate 30000 --seconds 30
./tidewater bench --workload w --out r --by-name
```

The machine was virtual, and in the first three runs its host was busy. Only the last three compare the builds.

| Run | Build | Wait for the host, core-seconds | Settled, % of the ideal count | Accepted and expired | p50; p99, ms | The servers' CPU a trade, µs |
|---|---|---|---|---|---|---|
| 1 | `6aef3980` | 1,021 | 39 | 4 | | 2,714 |
| 2 | `47073dbf` | 653 | 83 | 221 | 4,175; never | 1,065 |
| 3 | `6aef3980` | 308 | 74 | 8 | 4,574; never | 1,426 |
| 4 | `47073dbf` | 2 | 100 | 0 | 392; 1,787 | 743 |
| 5 | `6aef3980` | 2 | 100 | 0 | 728; 1,848 | 877 |
| 6 | `47073dbf` | 4 | 100 | 0 | 474; 3,209 | 795 |

Every check held. **A trade is 9 to 15% cheaper, and neither build holds 30,000 a second within 1 s.** The aim is 65,000 at 330 µs. On a starved machine the later build settled more, but let many more accepted trades expire.

`root-load` ran after each, with `209e52e2` in place of 0.5.0, which lacks it. In the last three runs the cash root's leader took 4.84 and 4.96 µs of its loop for each trade, against 5.64. That is about 1.15 times the capacity, where the gate is 1.65. We did not keep the rates.
`89811d6c` came later, and gives shorter beats back to loops with few ledgers. Its cost is not in these figures.

### What to try next

- **The wait leaps after 20 s.** In runs 4 and 6 the p99 of each five seconds was 520 to 780 ms until then, and 1.3 to 3.8 s afterwards. Snapshots, bases and the end of the first trades that never settle all fall about then. We have not told which it is.
- **Nine cores were idle** in both runs, while the loops ran for 16.4. A loop that leads runs up to twice as long as one that follows, and all the leaders are in one replica's processes.
- **Applying is not most of the cost.** `race` gives 0.71 to 0.77 of the old time in each tier, and the whole gained half of that.
- **We have no profile of the whole network in steady work.** One try, at 26,000 a second beside ten cores of other work, collapsed. It settled 600 a second, let 3,936 accepted trades expire, and told parties up to 36 s late. That was `da8066bf`, before the host's queue refused by rank.

## The full burst under faults, after that work

The same machine and method, with `workload full w --seed 5530 --seconds 30` and `bench --by-name --faults 23`. The later build's driver keeps more batches in flight, so part of its gain is the rig's.

| Build | p50 wait, ms | p99 wait, ms | The servers' CPU a trade, ms | The driver's |
|---|---|---|---|---|
| `6aef3980` | 1,501; 312; 306 | 4,013; 913; 943 | 4.51; 4.43; 4.26 | 0.22; 0.24; 0.24 |
| `71504c66` | 223; 195; 181 | 851; 885; 721 | 4.43; 4.36; 4.38 | 0.35; 0.35; 0.32 |

Every run settled the ideal count, every check held, and nobody was told late. The first run of `6aef3980` waited 314 core-seconds for its host, and does not compare.
The p99 is within 1 s, and misses the aim of 500 ms. The compilers took over five cores in each run of the later build, most likely for the processes that had restarted.

## After the work on separate machines

`6aef3980` and `8e9f676d7` took turns on one 32-core machine, with `workload full w --seed 10193 --rate 30000 --seconds 30` and `bench --by-name`. Every check held in all six runs.

| Run | Build | Wait for the host, core-seconds | Settled, % of the ideal count | Accepted and expired | p50; p99, ms | The servers' CPU a trade, µs |
|---|---|---|---|---|---|---|
| 1 | `6aef3980` | 111 | 77 | 1 | 3,870; never | 1,413 |
| 2 | `8e9f676d7` | 50 | 95 | 0 | 1,311; never | 865 |
| 3 | `6aef3980` | 26 | 100 | 0 | 1,348; 4,112 | 973 |
| 4 | `8e9f676d7` | 8 | 100 | 0 | 427; 2,804 | 748 |
| 5 | `6aef3980` | 25 | 88 | 11 | 2,148; never | 1,268 |
| 6 | `8e9f676d7` | 7 | 91 | 0 | 1,509; never | 855 |

Runs 3 and 4 are the only pair in which both settled everything. There a trade was 23% cheaper, but the old build also waited longer for its host. **Neither build holds 30,000 a second within 1 s.**

The later build's p99 was 550 to 830 ms for the first 10 to 15 s of every run, and then leapt, with 9 to 11 cores idle. That leap is still not traced, and is the next thing to find on one machine.
