# Why a host's budget did not save the auction

**Decision: a packed heap no longer grows to shorten its pauses, and half of a host's intake goes to its longest backlog.** We did not refuse by the length of the line.

## The problem

With [one budget of work](one-budget-of-work.md), two full-size auctions of three still told parties late. We ran `full-auction --rate 2500` on eight cores, with the collector's log and each loop's work printed every second.

| What we saw | Cause | Change |
|---|---|---|
| Every pause over 250 ms came with a larger heap. One went from 7 to 13 GiB in a pause, with 2.3 in use | G1 answers time in pauses with more heap. A large network's processes touch new heap at once, inside the pause | `-XX:GCTimeRatio=1`, which small networks already had |
| One of the three great funds took no instruction for 19 s, while its counterparties took theirs and started in vain | The host's line gave each of 250 ledgers an equal part. A batch of 1,000 was refused after 2 s, before its turn, and its retry went to the back | Half of the room goes to the longest backlog, and a ledger keeps its place through a refusal |
| Eight parties were told late, all by a refusal at that fund | That, and [the benchmark's driver](bugs/driver-holds-retries.md) | A retry goes ahead of what waits in the driver |

## Wrong guesses

- We had blamed the copying of survivors, and made the young generation smaller. `medium-auction` could not show the real cause, since its heaps already had the option.
- We meant to refuse instructions while a line is many seconds long. A long line does no harm by itself: it locks nothing, and nearer deadlines pass it. Refusals would bring the two sides of a fill in different orders. It was not built.

## At full size

`experiments/overload/full-size auction`, on 32 cores. The first two changes were not measured apart.

| Build | Elections | Longest pause | Accepted and told late | Refused late | Taken and expired |
|---|---|---|---|---|---|
| `bfab248c`, with 36 s stolen | **About 1,050** | 1,240 ms | 0 | 3 | 0 |
| `bfab248c`, twice more | 0; 0 | 208; 188 ms | 0; 0 | 3; 3 | 0; 0 |
| `0a201260`, with the mended driver | **About 1,170** | 1,222 ms | 0 | 0 | 0 |

No earlier build was run beside these. `full-size cold` ran twice at `0a201260`, with 62 and 105 s stolen. Nobody was told late, and 49% settled. But there were 8 elections and none, and **35 and 24 trades were taken and expired**. We do not know why.

## What is left

- In both runs with elections, the longest pauses were all remarks. G1 grows a heap there until 40% is free, so we think that this is the first touch again. It was, and [a lower `MinHeapFreeRatio` mends it](bugs/heap-grows-in-a-pause.md).
- A hub on a machine of its own touches new heap at once too, and still grows it to shorten pauses. Its young generation is not fixed, so more heap does help it. We could not measure that on one machine, and left it.
