# A trade in four trips

**Decision: a funded buyer's first attempt is a bid, and everything else waits for READY as before.** It halves the usual wait for about the same CPU.
It costs locked cash when a seller is not ready, and a slower retry where a deep queue makes a bid fail.

## The problem

With both parties three deep, a trade waited for 19 commits in a row after its buyer instructed. Pacing commits saves CPU, but each millisecond of it was paid 19 times.
A buyer holds the ticket, so its seller is nearly always at the cash root already, and READY only confirms that.

If the buyer locks first, it has not seen the shares, so the cash root must check for it. That is MATCHED, and the tag is what ties those shares to this buyer
without naming it. [The protocol](../docs/internals/protocol.md) has the rules.

## The order of work

1. **The model.** It holds with both paths, and each of eleven bent clauses gives its fault ([counts](who-decides-a-trade.md#the-size-of-the-searches)). Two wider searches were stopped with no fault:
   a third party who knows the secret, past 29 million states, and a cheating seller with any terms, past 20 million. No search has a cheater below a relay with bids.
2. **The simulator.** The first 150 seeds found a bug that the model cannot see. A buyer can be paid out before LOCKED reaches it, and then held no lock, so
   it said `held` and went on to settle. A scripted look-up found the same state with no due time. Then seeds 720001 to 722000 passed, and 730001 to 730400 after the last change to the rules.
3. **Planted bugs.** Four of six were caught within 300 seeds. A MATCHED under another cut-off was caught once cheaters learnt to redate their own locks.
   A bid under a used cut-off was not, and is left to the model and `BidTest`.

## What it gains

| | READY | Bid |
|---|---|---|
| Commits in a row, three deep (counted) | 19 | 11 |
| Messages a trade, three deep (counted) | 27 | 24 |
| Messages; bytes a trade on `late-buyers` | 34.6; 1,765 | 31.3; 1,688 |
| `small --unpacked`, 500/s: p50; p99 | 372; 515 ms | 176; 276 ms |
| The same: the nodes' CPU a trade | 9.30 ms | 9.34 ms |
| `medium` packed, 5,000/s: p50; p99 | 260; 567 ms | 172; 815 ms |
| The same: p99 in the first five seconds; in each later five | 664; 369 to 416 ms | 959; 276 to 316 ms |
| The same: the nodes' CPU a trade | 0.81 ms | 0.96 ms |
| `medium` again on a later build, READY first and bids twice: p50; p99 | 193; 936 ms | 73; 466 and 56; 374 ms |
| The same: the worst wait, whose 4.7 s is unexplained | 1.2 s | 1.2 and 4.7 s |
| The same: the nodes' CPU a trade | 0.95 ms | 0.98 and 0.96 ms |

The runs are of 25 s, on eight cores of a busy machine, and differ only in whether the server draws tags. On `medium` the first run of each set had the worse p99, whichever path it took. A tagged EXPECT sends no WANTED or UNWANTED,
or the cash root would have had six inputs a trade in place of five. It has four.

## Liquidity

Seeds 1 to 10 of `experiments/liquidity/BareReplay.java` at 3 ms a hop, with and without `-DnoBids=true`. Each cell is READY, then bid. *Locked* is value times seconds, over value settled.

| Workload | Worst share | Mean share | p50, ms | p99, ms | Locked, s | Messages |
|---|---|---|---|---|---|---|
| `chains` | 100.00; 100.00 | 100.00; 100.00 | 106; 58 | 746; 724 | 0.086; 0.190 | 34.6; 40.7 |
| `dealer` | 100.00; 99.97 | 100.10; 100.08 | 115; 67 | 574; 783 | 0.086; 0.100 | 36.6; 34.9 |
| `resale` | 100.00; 100.00 | 100.00; 100.00 | 101; 57 | 1,328; 1,337 | 0.084; 0.104 | 42.8; 42.7 |
| `late-buyers` | 100.00; 100.00 | 100.00; 100.00 | 92; 51 | 136; 74 | 0.085; 0.059 | 34.6; 31.3 |
| `backlog` | 100.00; 100.00 | 100.00; 100.00 | 4,839; 4,745 | 15,195; 14,761 | 0.094; 0.201 | 36.4; 41.4 |
| `mass-expiry` | 100.00; 100.00 | 100.00; 100.00 | 94; 53 | 139; 76 | 0.087; 0.250 | 57.5; 67.3 |
| `starvation` | 100.00; 100.00 | 100.00; 100.00 | 130; 71 | 382; 304 | 0.086; 0.092 | 34.0; 31.0 |
| `trickle` | 99.78; 99.78 | 99.78; 99.78 | 142; 80 | 1,079; 986 | 0.084; 0.136 | 33.9; 33.8 |
| `thin-market` | 99.62; 99.07 | 100.33; 100.20 | 97; 54 | never; never | 0.089; 0.237 | 36.5; 36.5 |
| `oversold` | 99.92; 99.92 | 99.97; 99.95 | 116; 65 | 1,703; 1,034 | 0.086; 0.174 | 34.4; 33.5 |
| `declined` | 100.00; 100.00 | 100.00; 100.00 | 99; 63 | 490; 388 | 0.095; 0.060 | 42.2; 31.5 |
| `gridlock` | 100.00; 100.00 | 100.00; 100.00 | 93; 52 | 137; 76 | 0.085; 0.060 | 41.6; 38.3 |
| `small` | 100.00; 100.00 | 100.00; 100.00 | 93; 51 | 139; 74 | 0.099; 0.072 | 38.7; 35.5 |

All stay above 99% of the ideal count. `thin-market` is nearest, and already missed it on about one seed in thirty.
Where sellers are often short, more than twice as much is locked, and each failed bid adds about ten messages.

## The open points

| Point | Settled as | Why |
|---|---|---|
| A quick refund tells the buyer about its seller | Every failed bid is refunded 250 ms after it reached the root | Refunded at once, a decline takes two round trips and an absence one. A buyer then told short sellers from held ones with an advantage of **0.99**. With the wait it is **0.02**. |
| A bid can overtake its seller's EXPECT | It waits for those 250 ms | With no wait, `dealer` took 40.5 messages a trade in place of 34.9, and `chains` had a p50 of 91 ms in place of 58. But they locked only 0.076 and 0.094 s. |
| How long to wait | One hop's margin | In the load model a spike's p99 was 1,155 ms at 125, and 700 at 250, 500 and 1,000. READY gave 805. Longer only locks more. |
| T shows the buyer's depth | Rounded down to a second; the root refuses a later one than its own; retries use READY | A buyer whose clock is ahead loses some bids, and nothing else. |
| Admission | A bid is offered only when READY could be sent, and counts as an open attempt | Pacing works from lag, so it needed no change. At three times its capacity the load model settles 103% and 105% of it. |
| The buyer's EXPECT can reach M after the seller's lock | It costs a retry | That EXPECT has one trip to make against the lock's three. In the load model it lost 11 times in 16,400, behind a deep queue. On real processes under `stalled-custodian`, the depository refunded 3 locks among about 3,000 other trades. Waiting for WANTED would cost every trade an input at the root. |

## What failed

- **Bids from a settlement date's crowd.** The two sides start through separate throttles, so 40% of bids found no seller, and other trades' p99 rose from 930 to 1,455 ms.
  A purchase that has waited its turn now makes no bid. With other trades bidding around such a crowd, their p99 was 1,185, 885 and 885 ms for one, two and three pairs of
  institutions, against 765, 960 and 990. No bid failed in those runs, and the slow trades were all the crowd's seller's own.
- **No bids while the ledger sees a queue.** At three times the capacity, 1,528 to 1,830 a second settled, against 2,056 to 2,102 when all bid. Dropped.

Not tried: the seller's LOCK could carry the secret to M, and MATCHED on to C, which would save CLAIM's whole trip.
