# What the fixes of 0.3.0 cost

## Speed

`a0f63cd2` and `a0278292` took turns on a fresh machine, three runs each, with everything on eight cores. Every run passed every check, and settled 100% of the ideal count.

```sh
./tidewater workload medium-hot work/hot --rate 15000 --seconds 20 --seed 7
taskset -c 0-7 ./tidewater bench --workload work/hot --out work/result --warm-up 20
```

| Build | CPU a trade, ms | p99 wait, ms |
|---|---|---|
| `a0f63cd2` | 0.289, 0.269, 0.254 | 361, 353, 338 |
| `a0278292` | 0.273, 0.280, 0.272 | 334, 353, 346 |

The medians differ by 1.5%, which is inside the spread of the first.

We ran it again once replicas [confirmed their books](confirming-the-books.md) before answering.

| Build | CPU a trade, ms | Median wait, ms | p99 wait, ms |
|---|---|---|---|
| `a0f63cd2` | 0.310, 0.291, 0.256 | 224, 213, 204 | 424, 334, 321 |
| `e5ee4338` | 0.291, 0.286, 0.353 | 260, 257, 275 | 398, 381, 578 |

The processor time is the same within the noise. The median wait is about 47 ms longer, or 22%, and longer in every run. We did not time the changes one by one.

And again with marks written in each turn, entries weighed by their blocks, and the new liens.

| Build | CPU a trade, ms | Median wait, ms | p99 wait, ms |
|---|---|---|---|
| `a0f63cd2` | 0.288, 0.272, 0.270 | 215, 242, 209 | 378, 348, 322 |
| `b15e615a` | 0.330, 0.305, 0.311 | 274, 265, 265 | 437, 406, 429 |

A trade now takes 14% more processor time, and its median wait is 50 ms longer. Both are outside the spread of the release's runs.

And last with [checksums on the tables](bugs/diverged-answers-first.md), and lulls. Other tenants took processor time from the first run of each.

| Build | CPU a trade, ms | Median wait, ms | p99 wait, ms |
|---|---|---|---|
| `a0f63cd2` | 0.380, 0.286, 0.257 | 296, 234, 227 | 1,058, 386, 327 |
| `46537659` | 0.389, 0.336, 0.359 | 305, 276, 278 | 868, 498, 501 |

By the medians, a trade takes 26% more processor time than in the release, and waits 44 ms longer.

This load is about half the rate that those cores hold, so it says nothing of the peak.

The full network at 5,000 a second for a minute, with `bench --faults 1`, was timed in the same way on 32 cores, before those checksums. All runs settled 100% of the ideal count, with none half done or late.

| Build | CPU a trade, ms | p99 wait, ms |
|---|---|---|
| `a0f63cd2` | 3.73, 3.75, 3.55 | 536, 406, 457 |
| `94b7cd8c` | 4.61, 4.33, 4.35 | 1,128, 557, 584 |

The run that missed 1 s lost processor time to other tenants.

A desk's purchase [makes no bid](bugs/desk-learns-neighbour-took-ticket.md), and none of these loads has desks.

## Availability

Each bug's page gives its own cost. The largest are these.

- An institution and its fund that are both restored need an operator's `excuse`.
- A replica that is out of touch with its leader refuses issued tokens, and is not ready.
- Short trades of funds, and of ledgers with desks, always pause.
- On a small heap, requests get 429 sooner.
- A restarted ledger whose only parent's clocks are over a minute behind logs nothing until they are mended, or an operator vouches for its own.
- A ledger whose disks are all old or empty stands still, timers and claims too, until an operator acts.
- Distant or skewed networks refuse near deadlines, and overloaded ones refuse purchases too.
- A client's new connection costs two more handshakes, and up to half a second if both other replicas hang.
