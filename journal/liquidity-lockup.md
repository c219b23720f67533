# Liquidity lockup

## The problem, and how we measured it

A balance that is locked for a trade which cannot finish is lost to one which could. Our first scarce workloads were
easy: long deadlines, even sizes, and nobody absent at a busy account. We tightened deadlines to 12 s, and added absent
and short counterparties, sizes over three orders of magnitude, and accounts that can never pay for everything. On those
the first waiting policy starved large trades in `trickle` and `starvation`, and made resales wait 1.1 s.

Policies were compared on bare ledgers with a virtual clock and 3 ms a hop, so that the machine's load could not pick
the winner. Each loser is a patch in `experiments/liquidity`. Unless a line says otherwise, figures are from commit
`3c08b15` and seeds 11 to 16, which no tuning had seen:

```sh
experiments/liquidity/run shipped 3 11 16      # or lock-at-once, wake-all, no-earmarks, no-turns, eager-turns
```

The replay has since changed the order in which it draws the hops' delays, so that command's figures differ. The worst cases move
most: on the same seeds, the large trade in `starvation` waits 701 ms, not 311, and `thin-market`'s p95 is 183 ms, not 231.
The figures from real processes are [below](#runs-of-020-on-real-processes).

## When to lock

`lock-at-once` locks a party's own account as soon as it is instructed and funded. That flatters it, since the textbook
protocol would lock every omnibus above as well. The measure is the value locked in parties' own accounts, both legs,
integrated over time and divided by the value settled: value-seconds for each unit of a settled trade.

| Workload | Shipped | Lock at once | Its worst share of the ideal count |
|---|---|---|---|
| `chains` | 0.086 | 0.43 | 100% |
| `backlog` | 0.101 | 1.05 | 100% |
| `dealer` | 0.083 | 12.5 | 86.3% |
| `thin-market` | 0.088 | 13.0 | 91.5% |
| `resale` | 0.083 | 23.9 | 50.7% |
| `mass-expiry` | 0.087 | 24.7 | 100% |
| `late-buyers` | 0.085 | 26.1 | 33.3% |

Its one merit is that no attempt is ever declined: 1.00 attempts for each settlement, against our 1.00 to 1.26.

## Whom a credit wakes

Attempts for each settled trade, and in brackets the worst share of the ideal count.

| Workload | `wake-all` | `no-earmarks` (all that the balance could fund singly) | Shipped |
|---|---|---|---|
| `dealer` | 1.17 (100%) | 1.14 (99.9%) | 1.06 (100%) |
| `backlog` | 4.44 (98.4%) | 3.69 (99.6%) | 1.09 (100%) |
| `trickle` | 1.54 (100%) | 1.89 (99.8%) | 1.00 (99.8%) |
| `thin-market` | 2.23 (99.6%) | 1.14 (99.2%) | 1.06 (99.1%) |
| `oversold` | 2.01 (99.2%) | 2.09 (99.2%) | 1.04 (100%) |

Earmarks cost time where counterparties are absent: the p99 wait on `resale` is 424 ms with them and 202 ms without.

Three steps on the way, each measured on seeds 1 to 6:

- Newcomers first ignored earmarks. Keeping them behind cut attempts on `starvation` from 1.24 to 1.01.
- A line's earmarks first lapsed together, after a fixed time. On a slow network they lapsed while their attempts were
  on the way, which woke more, which slowed it further. At 15 ms a hop `backlog` took 1.74 attempts a trade. Timing
  earmarks from recent settlements gave 1.43, and timing each one separately 1.16.
- That made `dealer` worse (98.75% at 10 ms a hop), because the early lapses had been hiding its short sellers. Letting
  the extra wake-ups fade by a sixteenth at each success, instead of vanishing at the first, gave 99.62%.

## Large trades

The ideal settler itself starves a large trade, so fairness and the count pull against each other.

| | `no-turns` | `eager-turns` | Shipped |
|---|---|---|---|
| Wait of the large trade in `starvation` | 4,015 ms | 311 ms | 311 ms |
| The same in `trickle` | never settles | 599 ms | 904 ms |
| p99 wait in `dealer`, which has one hopeless purchase | 449 ms | 2,459 ms | 394 ms |
| p95 wait in `thin-market` | 187 ms | 1,669 ms | 231 ms |
| Worst share in `oversold` | 100.03% | 97.86% | 99.97% |

`eager-turns` gives a turn to anyone who has been passed by twice its gap. It fails in two ways, and each became a rule.
Long turns stall quiet accounts, so they need four times the evidence. Frequent turns spend an oversold account on large
trades, so they are rationed.

Patience is measured in value and not in time, because time says nothing about whether saving up would work. We also
tried demanding that 8 or 24 trades had passed. Over 40 seeds of `thin-market` it changed nothing that we could tell from noise.

## Stalls

Withdrawing a stalled child's EXPECTs was not enough. A seller whose custodian has stopped still reaches the cash root
through its bank, so it kept opening attempts that it could not lock for. It now waits until the link moves. With
`keep-asking.patch` (commit `47f6249`) the scenario's check on attempts fails, as it should.

Ledgers two or more levels below a stall cannot tell a refusal from a decline. They back off, to one attempt in 4 s. A
notice passed down the tree would stop them outright, but it is a new message, and we did not build it.

When the stall ended, 22,000 refunded attempts were all retried within milliseconds. Side by side on one seed, staggering them cut the other trades' p99 in
the next five seconds from 2,310 to 873 ms. The refunds themselves still come at once, as do 4,000 trades that had waited unlocked. The delay comes from a count
that the parent already knows, so it needs no state and shows nothing.

## Wrong guesses and misses

- We expected large trades to starve because credits go to small ones. In `starvation` the balance is there all along,
  and some of it is always locked. Measuring the gap, and not the need, covers both cases.
- Backing off four times longer at each failure made a transfer's payer slow to find a late receiver. It doubles again.

## The thin market

`thin-market` misses 99% on about one seed in thirty. On bare ledgers at `7842c5f`, seeds 1 to 200 gave a mean of 100.27%, a deviation of 0.62, and seven
under 99%, the worst 98.83%. At 8 ms a hop it was six, and 98.27%. On real processes, ten seeds at `36513e1` gave 99.59% to 100.94%, and ten more at `2110c82` 99.08% to 101.06%.
Twenty passes are what that spread gives half the time, and show no cure.

The spread is in the workload. Some 380 large trades of 4,000 can never settle, and one pair that changes places changes which. We let each buyer's instruction reach
the ideal settler a little late, and scored it against itself on 1,000 seeds:

```sh
"$(./tidewater --java-home)/bin/java" -cp cli/target/launch/tidewater-rigs.jar experiments/liquidity/LateIdeal.java thin-market 20 1000 1 5 20 100
```

| Late by up to | Mean | Deviation | Worst | Seeds under 99% |
|---|---|---|---|---|
| 1 ms | 100.00% | 0.11 | 98.73% | 2 |
| 5 ms | 99.99% | 0.19 | 98.73% | 3 |
| 20 ms | 100.00% | 0.35 | 98.27% | 11 |
| 100 ms | 100.03% | 0.54 | 98.08% | 29 |

So to pass on every seed, a policy must beat the ideal settler by about two points on average. We tried some forty settings of these in a throwaway model without locks, on 64 seeds.
The deviation was 0.6 to 0.8 in all.

| Policy | Best mean |
|---|---|
| Smallest first, oldest first or largest first | 100.1% |
| A large trade leaves a cushion, or room for smaller open ones, or just waits a while | 100.4% |
| A trade that has had to wait gives way for up to 1 s, 3 s or its whole term, unless its buyer is short of those shares too | 100.8%, 101.3%, 101.6% |
| Every large trade does so, for its whole term | 102.4% |

Only the last two gain enough, by sending shares where they will be used again. A seller would have to learn that its buyer is short, or a buyer would have to
hold up a funded trade for seconds. We want neither, so **the miss stays**, and so does the check.

## The stall scenario on a busy machine

The first five runs, recorded at `e3d2cd9`, were on a busy 32-core machine, and two failed the check on the wait. So did two of three later ones, one of them
from a bug in the attempt window (`8765710`). Five runs on idle machines all passed.

| Run | p99 before | While locks piled up | While they were held | Settled a second then | As the backlog cleared |
|---|---|---|---|---|---|
| 1 | 222 ms | 225 ms | 275 ms | 497 | 2.2 s |
| 2 (failed) | 466 ms | 557 ms | 1,916 ms | 501 | 4.0 s |
| 3 | 131 ms | 348 ms | 186 ms | 498 | 2.5 s |
| 4 | 343 ms | 292 ms | 270 ms | 498 | 2.0 s |
| 5 (failed) | 173 ms | 337 ms | 1,872 ms | 471 | 8.0 s |

In run 5 unrelated work took the processors: the nodes got half their usual CPU time from the 40th second on. Run 2 slowed for
three seconds, and its scheduling was not recorded. The check on the wait needs a machine with cores to spare.

## Runs before pauses and bids

### A declined attempt

On `declined`, without pauses (one run of `bench --unpacked` with seed 7304 on a busy 32-core machine, recorded at commit `e3d2cd9`) the depository refunded 848 attempts among 4,002 trades. Every
trade settled. The median wait was 123 ms and the worst 363 ms, against a cut-off about 6 s away.

### A stalled custodian

Three runs on eight cores of a busy 32-core machine, at commit `2110c82`, all passed. Each held 22,000 locks, made no
attempt into the branch once it was known to be stalled, and settled everything. The other trades were offered at about 500 a second.

| The other trades | Settled a second | p99 wait |
|---|---|---|
| Before the stall | 491–503 | 46–73 ms |
| While the locks piled up | 498–509 | 59–82 ms |
| While they were held | 497–509 | 43–60 ms |
| As the backlog cleared | 495–507 | 508–609 ms |

## Runs of 0.2.0 on real processes

On real processes, one run each of seed 7 on a busy machine settled 100.00% of `backlog`, 100.28% of `dealer`, 100.00% of `resale` and 100.98% of `thin-market`,
with p99 waits of 15.4 s, 661 ms, 1,266 ms and 10.0 s.

One run of `scenario stalled-custodian` on eight cores of a busy 32-core machine passed. It held 22,000 locks, made no attempt into the branch once it was known to be stalled,
and settled everything. The other trades were offered at about 500 a second.

| The other trades | Settled a second | p99 wait |
|---|---|---|
| Before the stall | 502 | 97 ms |
| While the locks piled up | 501 | 336 ms |
| While they were held | 499 | 120 ms |
| As the backlog cleared | 499 | 693 ms |

Over 200 seeds of `thin-market` on bare ledgers without pauses, the mean share is 100.27% and the deviation 0.62. Seven are under 99%, the worst 98.83%.

## The rules for a stall

A link is stalled when its neighbour has acknowledged nothing for 2 s. The stalled ledger's parent then withdraws every EXPECT from that branch, so that nobody locks for it, and a party that had already locked
is refunded within 10 s. Its children keep the locks that they have sent up, and start no more. When it returns, the refunded trades retry over up to four seconds.

A child's [limit on locks](../docs/reference/settings.md#limits) falls at each level below a root, so a stalled child cannot use up its parent's and stop its siblings.

`./tidewater scenario stalled-custodian` pauses a custodian for 30 s with 20,000 locks open. It demands that every trade settles in the end, and that other trades on the same bank and accounts keep 95% of
their rate with a p99 within 1 s. That [needs cores to spare](liquidity-lockup.md#the-stall-scenario-on-a-busy-machine).

## Each workload in 0.4.0

This replays seeds 1 to 10 of each [workload](../docs/reference/benchmarks.md) on real ledgers, unreplicated, in virtual time at 3 ms a hop. The wait is the worst seed's. The figures are this release's.

| Workload | Mean share | Worst share | p99 wait |
|---|---|---|---|
| `chains` | 100.00% | 100.00% | 709 ms |
| `dealer` | 100.07% | 99.91% | 433 ms |
| `resale` | 100.00% | 100.00% | 760 ms |
| `late-buyers` | 100.00% | 100.00% | 75 ms |
| `backlog` | 100.00% | 100.00% | 7,911 ms |
| `mass-expiry` | 100.00% | 100.00% | 76 ms |
| `starvation` | 100.00% | 100.00% | 303 ms |
| `trickle` | 99.78% | 99.78% | 1,736 ms |
| `thin-market` | 100.44% | 99.65% | p95: 2,335 ms |
| `oversold` | 99.96% | 99.92% | 1,065 ms |
| `declined` | 100.00% | 100.00% | 389 ms |
| `gridlock` | 100.00% | 100.00% | 76 ms |

In `backlog` the ideal settler turns each dealer's cash over twenty times in no time. It and `dealer` fall below 99% if an ordinary trade takes over about 330 and 240 ms. In `trickle` the large trade settles in place of ten small ones.
