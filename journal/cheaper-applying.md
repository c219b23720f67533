# Cheaper applying

**Decision: leave out the work that most trades do not need, and keep the messages as records.** The aim was half the CPU and 5 KB a trade. It gained about 15%, and allocation fell from 27 KB to 17.

## The problem

Applying entries was 55% of the nodes' CPU on a full machine, and [we had put that down to cache misses](flat-ledger.md). A trade on `full` is 33 inputs: 8.3 at institutions, 10.5 at banks,
7.7 at custodians and 6.7 at the roots. UNWANTED is not among them, since a bid sends none. `experiments/ledger/run` had not followed the product: it made no bids, gave every ledger one beat and used another collector. It now does as a node does.

## How it was timed

One build took from 70 to 104 µs a trade within ten minutes, as the host's other guests came and went. So we recorded the experiment's entries once, and replayed them under two or more builds at the same time:
step by step in one JVM, or in JVMs that shared one core. Each figure is one such run. Compare only within a row, and ignore differences under 3%.
Every build gave the same running digests, which cover each result, posting and message.

## What each change gained

| Change | µs a trade, before | After | KB, before | After |
|---|---|---|---|---|
| What is due is counted only when somebody reads, or 8,192 instructions wait to be (`Dues`) | 60.8 | 58.2 | 24.8 | 23.4 |
| A party keeps its reference and a record its index tag; values compare without method handles; the errands' queue is new with each entry | 58.2 | 54.8 | 23.4 | 22.0 |
| Only a party that has waited is indexed by number or looked for (`WaitingParties`); idle venues run no timers | 38.5, of which institutions 20.8 | 38.9; 20.1 | 22.7 | 23.4 |
| Messages are decoded a stretch at a time from the entry's own bytes (`Inputs`); the lookahead goes stage by stage, and takes in new rows, lines and inflows | 38.9 | 38.7 | 23.4 | 17.4 |
| Constant offsets for a leg's fields, a varint in one store, no division for a child far from its allowance | 59.5 | 58.4 | 17.9 | 17.9 |
| **All of it,** with [cheaper history](cheap-history.md) and [the roots' lookahead](busy-loops.md) | 70.0 | 59.7 | 28.7 | 17.9 |

The third and fourth rows are within the noise. We kept them for the index and the allocation that they remove. The last two rows ran with the smaller inlining limits below, under which a little more is allocated.

## What lost, or was not kept

| Tried | Result |
|---|---|
| Handing out slots in a ring, so that a message's neighbours have neighbouring rows | 47.5 µs against 45.7 |
| Indexes a quarter full, not half | 46.3 against 45.7 |
| Stretches of 40 inputs, not 96 | 50.4 against 50.3 |
| No lookahead at all | 63.9 against 58.4, so it earns its place |
| Touching all of an institution's 400 fixed objects as an entry begins | 42.9 against 44.8, with 0.48 entries a trade at institutions. On their real beat there are 0.19, and it needs reflection or a method in 25 classes |
| The parallel collector; no compact headers; AVX2; no loop unrolling | Each within 2% |
| `-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000` | The same speed, for 23 s of compiling in place of 37. At half those limits it is 10% slower |

## A wrong guess: that cache misses were still the cost

We fed one bank twenty trades at a time, on one account, so that all its data was warm. An EXPECT took 580 ns, a LOCKED 400, a CLAIM 560 and a SETTLED 1,280.
In the whole network, with everything cold, a bank's input took 500 to 900 ns. So the lookahead already hides most misses, and what is left is instructions, on cores that run at about 2.3 GHz when
their neighbours are busy. There one SHA-256 of a secret takes 200 ns, not 70. Allocation costs 0.11 µs a KB, so even the goal of 5 KB would save little more than 1 µs directly.

Those instructions are spread thin. In a profile of `medium` on real processes, applying was 48% of the nodes' CPU:

| Part | Share of applying |
|---|---|
| Loading ahead, and noting what to load | 24% |
| Postings and outcomes | 17%, of which 5 is writing pages |
| Decoding, with the secrets' hashes | 9% |
| Balances and totals | 6% |
| Records, parties, vetting, venues and outboxes | The rest, with no function above 4% |

To halve it, the relay and the parties would have to work on bytes and bare numbers, as the flat prototype did at 130 to 160 ns an input. They would no longer read in the protocol's order, and we did not build that.
Dropping the LOCKED that a bidder ignores would save about 2.5 of the cheapest inputs, for a change to the protocol.

## A long line

One credit that funded a long line woke all of it in one command. With 190,000 short sales on one account that held the loop for 1,499 ms. Now the longest command takes 10 ms, and the last sale starts 11 s later.

| Option | Verdict |
|---|---|
| A limit on each review of a line | No. Each waiter that is woken asks for another review in the same command |
| A pace by the log's clock, for the whole waiting room | Chosen: 1,000 steps at once and 50,000 a second. Funding, waking, redrawing a pause and lapsing are each a step |

While a credit has yet to reach all whom it funds, the balance looks free. So the line stores the priority at which it stopped, and holds back newcomers of that one or a lower one.
