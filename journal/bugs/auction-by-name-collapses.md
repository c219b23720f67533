# A large auction by name collapses, and some parties are told late

## Found by

`bench --by-name` on `full-auction`, at `355ab9af`: 1.5 million fills in 2 s, where about 50,000 a second can settle. It is one run, on 32 cores with 10% stolen.

## How it showed

The burst took 83 s. **1,920 parties were told after their deadline, and 548 trades that had been taken expired.**

| Report at | Settled a second | Elections |
|---|---|---|
| 9 s, just before the burst | 9,987 | 0 |
| 12 s | 3,856 | 121 |
| 15 to 21 s | 163 to 1,844 | 9 |
| 24 to 39 s | 5,043 to 7,912 | 657 |
| 42 to 54 s | 13,636 to 21,605 | 118 |
| From 57 s | About 30,000 | |

A trade cost 1,202 µs, twice the usual. Compilers took 121 of them and collectors 50.
The fills' deadlines are four minutes away, so those who were late or expired must belong to the ordinary traffic just before them.

`full-dated --due 60` had 210 elections as its trades fell due, but settled all in 24 s and passed every check.

## Cause

Nothing bounded what a host's leaders proposed together, so its turns outlasted its followers' patience. The collector's pauses did too. What follows is how we first looked for that.

`LoadModel` was given the same shape: 20 institutions, a capacity of 2,000 a second, 400 a second and then 60,000 fills. It had the pacing that allows for slow syncs.

| Limit | Settled a second in the first 2 s | All had settled by | Lapsed attempts | Slowest claim |
|---|---|---|---|---|
| All processors | 52 | 37 s | 0 | 3.8 s |
| Long turns | 22 | 37 s | 0 | 2.6 s |
| The cash root | 250 | 47 s | 1,030 | 7.2 s |

So the model has the first stall, but **not the collapse**: it recovers within seconds, and loses nothing. It has no elections, followers, collector or compiler, and few ledgers. That points away from the ledger's rules, though it does not clear them.

Reading the code gives these suspects.

- **Nothing limits starts until a lag has been measured,** and the `PING` that measures it waits behind the flood.
- **Taking an instruction is not paced.** With a distant deadline most are taken, and that work competes with the trades that are under way.
- **A turn is bounded by ledger, and not by host.** Each leader may have eight entries of 512 KiB in flight, and a packed loop has many leaders. Only followers share a budget for applying.
- **Patience is at most 550 ms,** and a stall of over a second does not lengthen it (`Stalls`). So a longer turn can cost an election for each busy ledger that the loop leads.

## Fix

A host now has [one budget of work](../one-budget-of-work.md), which has the runs and the cost. Two more causes were [heaps that grew within a pause, and a line that starved the largest funds](../long-pauses-and-fair-lines.md).
**Part is open:** settling still slows while the fills come in, and two full-size runs of four had over a thousand elections. In none of the four did an accepted trade expire or end late.

We first tried one thing in the model: with no lag yet, a ledger may have only 2,000 parties open, and twice what its window has earned.
Where the cash root is the limit, no attempt then lapsed and the slowest claim took 3.4 s. The first stall and the total time did not change at any limit.
It was not kept, since 2,000 is a second of the model's capacity, and a real ledger does not know that figure.

## Test

`FloodTest`, `WorkBudgetTest` and `MachinePlacementTest`. `settlingDoesNotSlowWhileTheFillsComeIn` in `AuctionTest` is still expected to fail. Only the benchmark shows the elections and the late outcomes.
