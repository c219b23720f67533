# What the fixes of 0.7.0 cost

The fixes that touch a plain trade are that [outcomes wait for a witness](outcomes-wait.md), and that [market claims](market-claims.md) are judged as a trade ends.

```sh
./tidewater workload full work/full --seed 7101 --rate 5000 --seconds 40
TIDEWATER_JAVA_OPTS=-Xmx16g ./tidewater bench --workload work/full --out work/result --by-name --faults 7102
```

The two builds took turns on an idle virtual machine with 32 AMD EPYC cores. Each run settled 100% of the ideal count, and passed every check.

| Build | p50, ms | p99, ms | Worst, ms | The nodes' CPU a trade, ms |
|---|---|---|---|---|
| 0.6.0, `57aff34f9` | 161; 173; 164 | 741; 543; 558 | 1,229; 1,135; 1,473 | 3.93; 3.96; 3.94 |
| `cd99fa2d4` | 158; 164; 151 | 562; 525; 514 | 1,289; 1,282; 1,231 | 3.88; 3.94; 3.84 |

No cost shows at this rate. The workload has no dividend, no payment and no client that follows changes, so it does not measure the wait of a transfer or [the recheck of a feed](feed-recheck.md). No higher rate was run.
