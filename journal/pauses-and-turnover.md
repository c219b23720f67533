# Pauses where funds must turn over

**Decision: an urgent instruction's pause is shorter where a long line needs its proceeds within 30 s, and there is none where locks left the whole ledger short.**

The figures are from `BareReplay`, on seed 7 and by name unless marked. It had only been run at 3 ms a hop. Real processes behave like 10 to 12 ms, and at that it shows the same misses as `bench`.

## `backlog` settled 95% of the ideal count

Each dealer must buy and sell twenty times over in 18 s. Every one of those forty steps paused, for up to a quarter of the time left. A slower flow also lengthens the gap between credits, and so the next pauses.

| Rule | ms a hop | Share of the ideal count |
|---|---|---|
| As it was, the worse of seeds 7 and 8 | 10 | 96.8% |
| No pause at all, by ticket | 10; 20 | 100%; 96.8% |
| The gap between credits falls 2, 4 or 8 times as fast, by ticket | 12 | 95.3, 96.5, 97.6% |
| The quarter is divided by how many times its proceeds the line needs, up to 8; up to 32 | 12 | 100%; 100% |
| Up to 16; up to 64; with no bound. The worse of seeds 7 and 8 | 15 | 97.9; 98.9; 98.6% |

We took 64. It applies only when the instruction and one in that line both have under 30 s left, where a pause is already a [known limit](bugs/pause-hides-little.md). There it now hides almost nothing.
On real processes and a busy machine, with 16, single runs by name gave 100% on eight cores and 99.94% on four, and `dealer` gave 99.62%.
An idle machine gave 93.7% and 98.68% at `7188875b`, which also had a bug in its balances.
At 20 ms a hop no rule would do: the forty settlements alone take too long.

## Can the pause come back?

At first only the waiter had to be urgent. That gave away the credit of an instruction with hours left, for no gain on `backlog`, whose deadlines are all alike. We then tried longer pauses for the urgent ones, on seeds 5 to 8:

| The window behind a long line | Worst share at 12 ms a hop | Mean | p99 wait at 3 ms a hop |
|---|---|---|---|
| As shipped | 100% | 100% | 7.9 s |
| Four times as long | 100% | 100% | 7.8 s |
| At least four gaps between credits | 93.58% | 96.78% | 14.6 s |
| The whole pause | 94.74% | 97.22% | 14.8 s |

A window must span several credits to hide one. But in such a line each pause puts off the next credit, so the gaps grow with the window until the time is gone.
Four times the window is still at most half a second for the longest lines. We did not measure what it hides, and did not take it, since its slowest trade came a second nearer to expiry.

## With tight cash, the large trade waited for seconds

A firm with one account was short of a large trade only because of its own locks. Its total said that it was not, so the trade paused, for long since large credits are rare, and kept nine tenths of the cash meanwhile.
But a parent sees locks as well as the total. So the test is now on what is unlocked. These are 31 s of `medium-tight` at 2,000 a second.

| ms a hop | p99 before, ms | After | Worst before, ms | After |
|---|---|---|---|---|
| 15 | 444 | 443 | 5,458 | 1,396 |
| 30 | 923 | 916 | 5,574 | 3,617 |

At 30 ms three quarters of all cash is locked at any moment, and the large trade needs a turn.

## The dealer

Its cash lasts exactly as long as it holds each lot, so every millisecond of a settlement is a shortfall, which falls on the largest purchases. No rule that we tried mattered. These are seeds 1 to 8 at 12 ms a hop.

| Rule | Worst | Mean |
|---|---|---|
| As shipped, by name; by ticket | 98.56%; 98.65% | 99.57%; 99.54% |
| Guesses earn turns | 98.37% | 99.55% |
| No turns; twelve times as many, by ticket | 98.62%; 98.59% | 99.57%; 99.47% |

Seeds 7 and 8 give at least 100.2% at 3 ms a hop, 99.1% at 10 and 95.1% at 20. Only a shorter wait helps.
