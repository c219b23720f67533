# Relaying bytes

**Decision: a relay reads its messages where they lie in the log entry, and the cash root keeps a taken bid with its seller's record.** Hubs and roots apply a trade 13 to 17% faster. The aim was 55%, with no allocation and a log of 1,200 bytes a trade. All three were missed.

## The problem

Hubs and roots took 22 µs a trade on each replica, for 24 inputs. A flat prototype, which works on bytes and allocates nothing, takes about 400 ns an input, which would be 10 µs.

## How it was timed

`experiments/ledger/ApplyCost.java full 1 80000 5`, by name, recorded the entries of every hub and root. `Replay.java` applies them under several builds in one JVM, which take turns every 5 ms of the log.
So a busy machine slows them alike, and each finds its data cold. The table is the second pass of one run, on 8 cores of a busy machine. Every build sent the same bytes.

| µs a trade, one replica | Depository | Cash root | Custodians | Banks | All | KB allocated |
|---|---|---|---|---|---|---|
| Messages as records | 3.72 | 4.63 | 7.14 | 6.58 | 22.1 | 11.0 |
| Views of bytes, outboxes by runs, and decisions beside their records | 3.33 | 4.05 | 6.70 | 6.03 | 20.1 | 9.2 |
| Then links, outboxes, timers and decisions loaded ahead in loops of their own, and a hash made once | 3.07 | 3.65 | 6.12 | 5.54 | 18.4 | 7.7 |

The second row's three changes were timed only together. In two later runs the whole gain was 13% and 14%.

- A `MessageView` checks every field, and is then read in place. What goes up is copied, with its via and scope changed. An institution's own messages are encoded first, so each rule is written once.
- An outbox no longer notes where each message starts. It finds one by walking its run.
- A claim or a MATCHED used to search for a bid, a receiver and a payer, some of them twice. Now the seller's record points to the other two, and only bids with no seller have an index.

## What gained nothing

| Tried | Result |
|---|---|
| Seals, vias and memos by SipHash in plain Java (`experiments/ledger/siphash.patch`) | Seals fell from 11% of a root's profile to 5%, and the total went from 18.4 µs to 18.5. We think that the JDK's AES only showed a wait for earlier stores, which then moved. Not kept |
| One search of the index for a new record, not two; a table's two lists of rows in one array | 25.9 against 26.3 in one run, and 24.1 against 23.4 in another. Kept, as it is no more code |

Under `-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000`, which help a cold start, four builds were each 8 to 13% slower once warm. That compares two JVMs that ran at the same time.

## A wrong guess: that records were the cost

Decoding and encoding were a seventh of a hub's profile. The rest is spread thin, and much of it is waiting for memory.

| Part | At hubs | At roots |
|---|---|---|
| Loading ahead | 24% | 22% |
| Postings | 13% | 9% |
| Finding, adding and removing records | 14% | 16% |
| Balances | About 7% | About 7% |
| Hashing secrets | 5% | 2% |

The prototype has one array for all of a ledger's holdings, no limits, and postings of a fixed size. To come near it, a hub would need to touch about half as many lines of memory, which no single change here offers.
What is still allocated is a view and a hash for each message, a handle for each row, and the values that a posting is given. At 0.11 µs a KB that is under 1 µs.

A trade with no common id is matched by notes. When we timed that, it gave hubs and roots 62 inputs in place of 24, and took them 45 µs. Loading the boxes ahead made it 41.
The lookahead that was kept also loads their neighbours in each list, and was not timed.

## Why the log is no shorter

A trade by name logs 2,200 bytes on `full`, at one replica of each ledger. These are worked out from the sizes of the messages, and none was built.

| Option | Bytes a trade | Why not |
|---|---|---|
| Times in 6 bytes, and small fields in the type's number | About 2,100 | It changes every link for 5% |
| The leader packs each run, with short numbers and differences | About 1,750 | It would save about 5 µs, and packing once and unpacking three times would take half of that back |
| Each link names a record by its position, and a hop keeps the secret that it passed up | About 1,900 alone, and 1,450 with the last | A second index of records, which is one more cache miss for each |

Thirty messages each carry a hash or a secret. With the tags, proofs and marks, about 1,250 bytes of a trade are random.

## A root's ceiling

`experiments/roots/run` loads both roots, as real processes with a keeper, from mock children.
On an idle 32-core machine they stopped at about **120,000 trades a second**, against the 200,000 that spikes need. Their loops took 5.2 to 6.2 µs a trade, against an aim of 5.

| Limit | Trades a second | How known |
|---|---|---|
| A loop | 160,000 to 190,000 | From that cost. So the loops were not full at 120,000, and we do not know whether the roots, their keeper or the mocks held the rate |
| The cash root's leader sends about 1,040 bytes a trade: its log of 265 to two followers and the keeper, and 240 to its neighbours | 90,000 to 140,000 | From the messages' sizes, and the 740 to 1,150 Mbit/s that were measured between two machines. Not run across machines |

So one root does not carry 200,000 a second, and [lanes](lanes.md) are the way to it.
