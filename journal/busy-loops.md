# The busiest loops

**Decision: a root that has a process to itself does its TLS and socket calls on a second thread, and loads its bids ahead. The protocol is unchanged.**

Any busy ledger with cores to spare now does so, and [hands over more](institutions-loop.md).

## The problem

On [separate machines](separate-machines.md) the cash root's leader took 15 µs a trade at 40,000 a second, and the network levelled off near 65,000.
100,000 with spikes to 180,000 needs about 5 µs. No network on one machine can offer a root such rates, so there was no profile of one at its limit.

`experiments/roots/run` now starts the two roots as six real processes, and plays their 24 children over TLS. `RootApply.java` times their ledgers alone.
Figures are single runs on 8 cores of a virtual machine that had other work. The same code differed by a fifth from one hour to the next, so compare only within a table.

## A wrong guess

Applying had measured 3.8 µs, so we took the other 11 for TLS, the log and copying. But the 3.8 was from before [bids](four-trips.md), and the 15 was the whole process at a rate that left its turns half empty.

| The cash root, settling a second | The leader's loop, µs a trade | A follower's loop | The leader's process |
|---|---|---|---|
| 41,000 | 11.8 | 7.4 to 9.6 | 17.8 |
| 92,000 | 8.3 | 7.0 to 7.3 | 9.6 |
| 122,000, its limit | 7.1 | 5.9 to 6.2 | 8.1 |

A turn's fixed cost vanishes as the loop fills, so a ceiling cannot be read from a lighter load. At the limit the leader's loop went to:

| Part | Share |
|---|---|
| Applying, with decoding and the pages of history | 78% |
| TLS and sockets | 14% |
| The log's checksum, write and sync, without the wait | 3% |
| Making entries, acknowledgements and timers | 3% |
| Copying packets, which includes encoding an entry for each follower | 1% |

## What each change gained

| Change | Measured by | Before, µs a trade | After |
|---|---|---|---|
| Bids and used attempts are loaded ahead | Applying alone at the cash root, both builds taking turns in one JVM | 6.4 | 5.6 |
| The same | At the depository | 4.6 | 4.4 |
| TLS and sockets on a second thread | The cash root's loop at its limit, which rose from 135,000 a second to 146,000 | 6.2 | 5.3 |
| The same | At 95,000 a second | 7.1 | 6.4 |
| The same | At 41,000 a second | 9.9 | 9.5 |
| Used attempts are stored in their order of use | Not timed alone. Snapshots had been a tenth of the depository's process, mostly sorting these | | |

The second thread costs the process more than it saves the loop: 10.1 µs against 8.2 at 95,000 a second. So only a lone root has one.
Its handlers still run on the loop, so cards, votes and packets keep their order, and it stops reading a connection that is 4 MB ahead.

**The aim of 5 µs is missed.** At `253ba9be` the log had a thread of its own too, and applying was cheaper. On 16 cores of a fresh machine the cash root's loop then took 6.9 µs at 91,000 a second,
and 5.8 at its limit of 144,000. Its followers took 5.0 and 5.7 there, so nearly all that is left is applying, in which no function has a tenth. A spike of 180,000 therefore queues.
From 100,000 offered, 0.4 to 1.3% of the mocks' trades were refunded, which they do not retry. We did not trace why.

## Not built

| Design | The most that it could gain | Why not |
|---|---|---|
| Records named by their place on the link | 7% of what the cash root sends, and about 4% of its applying | Claims and outcomes already carry no hash, so only LOCKED shrinks much, from 42 bytes to 14. Loading and probing indexes is 8% of applying, and half of that is the check for a duplicate hash, which must stay. Every forger and checker would change |
| Several trades' outcomes in one message | A third of an outcome's 51 bytes, which is 5% of what the cash root sends, and about 3% of its applying | Outcomes already share a frame, an entry and a sync. Sharing a message saves only the cut-off, the balance and a dispatch. Each still ends its own record, has its secret hashed, and gets its own posting with that proof |
| Encoding an entry once for both followers | Under 1% of the loop | It is two copies of 225 bytes a trade |
| Decoding on another thread | 4% of the loop | Followers apply from their log, so each entry would be held twice until it commits |

The estimate that shared outcomes could give three times assumed that a hub keeps nothing for each trade. It must, because one hash locks every hop.

## The dealer

In `medium-hot` one institution has a side of two trades in three. We expected HTTP to fill its loop. At 30,000 a second, on 8 cores that were full:

| Part | Of the loop that led the dealer | Of the nodes' CPU |
|---|---|---|
| Applying | 74% | Over half |
| Receipts | 5% | 0.7% |
| Events | 4% | 0.5% |
| Reading and checking batches, which is beside the loop | | 3% |

The driver took 21 to 29 µs a trade, which is a tenth of the whole, and its connections kept up. So the limit is the processors, and most of their work is applying at three replicas.

| Tried | Result | Kept |
|---|---|---|
| Receipts spelled beside the loop | Not built. It could free 5% of one loop and no processor, and a ticket would wait for another turn | No |
| The driver spaces small batches by 17 ms, not 1 | 26 µs against 29 in the driver, but a p99 of 701 ms against 423 | No |
| One loop for the roots and hubs and three for institutions, not two and two | A p99 of 1,529 ms against 1,077, at 24,000 a second | No |
| Five loops in place of four | 23,650 a second against 21,685 under overload, but the slower run was being profiled | No |
| A compiler that never bets on an untaken branch (`PerMethodTrapLimit=0`) | 247 µs against 255. A first pair had seemed to cut p99 from 13 s to 1 s, but one of those runs was profiled | No |

Under overload, 55% of the collector's time was the first touch of its heap, as [on separate machines](separate-machines.md#the-compiler-again).
