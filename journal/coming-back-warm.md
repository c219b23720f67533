# Coming back warm

**Decision: we ship no ahead-of-time cache and no compiler setting. Sending a crashed keeper only what it lacks was [undone](bugs/crashed-keeper-is-sent-everything.md#why-it-was-undone). A p99 of 500 ms under faults is still missed.**

## The problem

`full` by name at 5,000 a second had a p99 of about 550 ms over 40 s of faults, and 2,895 ms over ten minutes. The two were not alike: **only the long run struck keepers.**

Both runs below had `--faults 7202 --keeper-faults`, on 32 idle cores. Each settled all that it could and passed every check. Each was run once, and other changes lie between the builds.

| | `5c8981a6e`, 360 s | `c5d4a06e3`, with [the keeper's fix](bugs/crashed-keeper-is-sent-everything.md), 180 s |
|---|---|---|
| p50; p99; worst, ms | 387; 2,548; 7,481 | 366; 1,824; 4,956 |
| The p99 of the median span of 5 s, in the first 180 s | 1.0 s | 1.0 s |
| The worst two of those spans | 4.6 s; 4.3 s | 2.9 s; 2.8 s |
| Cores: loops; compilers; keepers; idle | 13.4; 5.5; 1.5; 7.0 | 13.0; 5.0; 1.4; 8.0 |

So the length of a run matters little. Spans pass 1 s within its first 20 s. The fix may have lowered the worst spans, and did not change the typical one.

## What stands in the way

| Cause | Evidence |
|---|---|
| A rig's keeper serves hundreds of ledgers, so each of its faults stops every trade. A ledger waits 200 ms for it, and up to 500 more on a host that stalls. A slowed one is borne until it is 500 ms in arrears | From the code. One such fault every ten seconds reaches far more than 1% of the trades |
| The ledgers then stay uncovered for the fault and 2 s more, and each logs a fresh tag every 50 ms | From the code. The p50 is about 160 ms without keepers' faults, and 370 with them |
| A follower that takes the lead has never run a leader's code. A process that restarts under load [skips its practice](cold-starts.md) | On `eighth` at 150 a second and two cores, three kills of the leading process each gave 10 s with a p99 of 2 to 7 s, against a calm 0.2 |
| The large process takes 20 to 31 s to return. Leaders hold entries for 20 s, so it probably takes a whole copy of every ledger | Five of the first run's seven worst stretches came 20 to 32 s after such a kill. On `eighth`, one return of three with whole copies gave a p99 of 3.6 s and 26 deposed leaders, and the other two under 0.7 s |

The first two belong to the rig's one keeper. With a keeper for each operator, a fault reaches only the trades that pass its ledgers.

## What we tried for a restart

`small` by name at 250 a second with `--faults 4441`, as three processes on three cores of a busy machine. Only processes that restarted had the option (`experiments/warm/restart-with`). These are single runs of 35 s, with two or three kills each.

| | p50, ms | p99, ms | Compilers, µs a trade |
|---|---|---|---|
| As shipped | 1,946 | 6,971 | 6,944 |
| A cache trained on a leader under load | 2,044 | 7,751 | 6,554 |
| Compiler threads at a nice value of 10 | 3,377 | 9,586 | 5,719 |

- **The cache** showed no gain here. An earlier trial on a warmer network found that it shortened a restart by a quarter to a third, and cut the p99 from 9 s to under 4. It holds no compiled code. It also fits only one JDK build and one copy of one jar, and needs a process that has led under load to exit cleanly. So every `provision` and `upgrade` would need a training run, and a stale cache is ignored without a word.
- **A lower priority** leaves the loops in slow code for longer, and they then take more of the cores than the compilers gave up.

Two more are built as `experiments/warm/knobs.patch`, and `experiments/warm/in-turn` runs them on `full`.

| Knob | What is known | Its price |
|---|---|---|
| `-Dhold=60` holds entries for an absent follower for a minute | Two returns on `eighth` stayed under 0.8 s, but so did two of three without it | Three times the log in memory while a site is away |
| `-Dpractise=true` lets a process practise even while it has real work | Not measured | A few cores for 20 s after each restart, when a shared machine can least spare them |

Fetching the copies gently stayed under 0.4 s in its one trial, which also shows nothing.

**A wrong guess.** We took the keepers' bases for the largest cause, since they alone grow with a run's length.
