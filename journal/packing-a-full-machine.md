# Packing a full machine

**Decision: on 32 cores, 15 loops lead. The roots have their own three processes, and all other ledgers share three. Loops are balanced by a linear cost.**
These are gains of the rig, and do nothing for a network in which each replica has a process. [The beats](tempo.md) are the product's.

## The problem

With 54 loops in nine processes, the busiest loops waited for a core nearly as long as they ran, and the compilers took several cores during a burst.

## Loops and processes

`full` by name, shortly before `4d6a4501`, on 32 idle cores. It was offered 36,000 a second for 35 s, and **every run fell behind**. Each row is one run.

| Loops that lead; processes | Compiler | Settled, % of the ideal | Nodes' µs a trade | Compilers' cores | Loops waiting, cores | Idle cores |
|---|---|---|---|---|---|---|
| 18; 9 | As shipped | 74 | 1,255 | 2.8 | 12.6 | 5.7 |
| 18; 9 | No traps | 63 | 1,614 | 1.3 | | |
| 13; 6 | As shipped | 88 | 981 | 1.1 | 3.6 | 8.8 |
| 13; 6 | No traps | 71 | 1,290 | 0.4 | | |

With 13, a leader's loop ran 64% of the time, its follower 40% and its spare 33%, and a quarter of the machine was idle. Those shares give 15 loops. At 5,000 a second, 13 loops with no traps took 2.9 ms a trade against 3.4, and their median was about 25 ms longer.
**The 15 ran only on machines that lost 4 to 10 cores to their host.** We did not try them under `--faults`, where a kill now takes a replica of every ledger but the roots.

**A wrong guess.** A compiler that never bets on an untaken branch (`PerMethodTrapLimit=0`) applied as quickly in `race`, 117 µs against 119, and compiled for a third less time. On the whole network it cost 30% more.

## The collector

In those two runs a large process stood still for about 90 ms at each collection, and every trade waits for all three.

| Collectors; young generation | Pauses in 8 s | Longest, ms |
|---|---|---|
| 8; 768 MB | 7 or 8 | 201 |
| 16; 3 GB | 2 or 3 | 155 |

A process with more than eight loops now has 16 collectors and 1.5 GB. That keeps the 96 MB for each that [an auction](long-pauses-and-fair-lines.md) needs. It starts with 768 MB of heap for each loop, since a heap grows inside a pause. This exact setting was not timed.

## Balance

A ledger's weight was its work to the power of 0.7, which suited a machine where most time went to entries. It left the largest institution's loop about half as busy again as the others, on paper.
The weight is now 40 µs for a side of its own, 3 µs for one that passes through, and its entries under the longest beats. Those figures come from profiles of 86 ledgers. This was not timed alone.

A ledger that has a loop to itself keeps a fixed beat. So even an institution in a third of the trades shares its loop with one small ledger.

## The warm-up

The compiler's log showed that the warm-up's last step undid part of it. Taking its funds back ran branches that no trade had, so the hottest methods were thrown away at time zero.
It now funds and withdraws once before it trades, and its buyers come as late as the workload's.

| 86 ledgers at 1,200 a second, one run each | Compiled methods thrown away within 2 s of time zero, in each process |
|---|---|
| Before | 34; 23; 22 |
| After | 11; 7; 9 |

A first overload still throws away many more, since admission's paths are cold. That is as it would be in life, so the warm-up has none.
