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
