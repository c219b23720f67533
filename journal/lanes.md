# Lanes and a book

**State: designed and prototyped, and not built. [Threads under one log](threads-under-one-log.md) were chosen.** One thread applies all of a ledger's entries, and one machine sends them, so [a root has a ceiling](relaying-bytes.md#a-roots-ceiling). This is the step past it.
The prototypes and the model are in `experiments/lanes`. "Today" below is 0.3.0.

**A busy ledger becomes K lanes and one book, each an ordinary Raft group on one thread. Lanes do the work of each trade and hold no money. The book holds every balance.** Quiet ledgers stay one group.

Figures are measured (m) or estimated (e). Prototypes ran the real `Ledger`, `Book` and `WaitingRoom` on a shared machine, without Raft, TLS or disk.

## The options

|Design | What changes | Ceiling|
|---|---|---|
|(a) One log, several threads | Only applying. 5,000 lines (e) | The leader still sends 641 bytes a trade (m): 2.6 Gbit/s at 500,000 (e). Half a dealer's work stays serial (e)|
|(b) Lanes with escrowed balances | Links, reads by a distributed snapshot, history, recalls of funds. 14,000 lines (e) | Unbounded, but fixed shares refuse funded trades (m), and a recall's delay shows an institution's split|
|(c) Split by asset or child | Routing, reads, commits across groups. 8,000 lines (e) | No gain with one currency, twofold with one member in half (e), and none for dealers|
|**(d) Lanes and a book** | See below. 10,000 lines and tests (e) | Above a million (e), for roots, hubs and dealers|

## Rules

K is one power of two for the network: 8 for 500,000, and 16 for a million (e). A ledger has K lanes or none, and a laned ledger's parents have lanes. Lanes may share a host.

- L1. **The hash's top bits choose the lane.** Lane i talks to lane i of its neighbours. A child without lanes has K links to its parent. A message in the wrong lane raises an alarm and is dropped.
- L2. **Ask before locking.** A lane parks a child's LOCK in front of `Relay`, and asks its book. Once granted, it goes through `Relay` as today. An unused grant goes back. Other messages may overtake it.
- L3. **A child's ask waits.** The child locked first, so any shortfall is a credit still coming from another lane. Asks wait in order for each account and asset, and are refused only at their cut-off. Parked LOCKs count towards `locksPerChild`.
- L4. **One report an entry,** written in that entry and applied whole. Each row sums asks, releases, debits and credits for one account and asset. It also states the lane's link positions and posting chain.
- L5. **Claims and outcomes pass without asking.**
- L6. **SETTLED states its link's net flow** in that asset, in place of the balance, and the omnibus check compares that. Flows wrap at 64 bits and asks saturate, so no neighbour can cause an overflow.
- L7. **The book is today's ledger, and a child of its own lanes.** It keeps accounts, credentials, moves, issuance, the waiting room and its own instructions, whose LOCKs need no ask. Operators' changes go down to the lanes, and are answered once all have applied them. New features land here.
- L8. **Balances are read at the book,** so a read is one snapshot of one log. A fresh read always sends SYNC to every lane, which asks upward as today. It states K positions in each tree, whose flows sum to the parent's figure.

### A large institution

A **lane credential** sends plain trades straight to a lane: priority 0, one account a leg, undated and not internal. Everything else goes to the book.

- L9. A purchase goes to its ticket's lane. A sale goes by a keyed hash of its reference, and that lane draws secrets until one fits. `LedgerClient` routes, and the lane checks. No desk chooses its lane, which would show the split.
- L10. A `Party` asks the book before every EXPECT or lock that needs funds, so timing is the same for any split. **It decides as a message arrives, and only a lock waits.** A later message about that leg voids the ask.
- L11. A lane tells its client an outcome only once the book has applied it.
- L12. The book reviews its lines once a report. A short ask waits in a flat heap, smallest first, using only what `WaitingLine.letsStart` allows, and its lane draws the pause. It joins `WaitingRoom` after a second, or if its pause could exceed 250 ms.
- L13. Lanes report `expected` and `promised` only when a read asks.

## What else changes

- **Links:** each is FIFO and exactly-once as today. WATERMARK, PING and stalls are per lane. Waiting for the book counts as lag.
- **History:** each lane chains its own postings, with their secrets. The book posts net rows and seals the lanes' chains. Statements and audits merge them in the book's order.
- **Snapshots and restore:** per group. The book and its lanes witness each other as neighbours.
- **Failover:** per group, at today's speed. A lane's delays its own trades, and a book's delays new locks. The descent needs one more, for L11.
- **Simulator:** only more groups, so it stays deterministic.
- **Formats:** new versions of SETTLED, configuration, snapshots, postings and read positions. Lanes are set at founding or on a drained network.

## Evidence

One instrument was in 60% of trades, and one member in half. Banks' cash was tight.

|Trades applied a second (m) | Today | 1 lane | 2 | 4 | 5|
|---|---|---|---|---|---|
|Cash root | 180,000 | 153,000 | 302,000 | 559,000 | 679,000|
|Depository | 248,000 | 197,000 | 387,000 | 707,000 | 844,000|

|Book of 16 lanes | µs (m) | Leader's bytes (m) | Network ceiling (e)|
|---|---|---|---|
|Cash root, a trade | 0.05 | 5 | Over 10 million|
|Depository | 0.41 | 32 | 2.4 million|
|The same, no hot instrument | 0.83 | 65 | 1.2 million|
|A dealer in half, a side | 0.6 | 84 | 2.2 million|
|The same, nearly every purchase short | 1.3 | 84 | 1.5 million|
|The same, without the heap | 4.9 | 84 | 400,000|
|100,000 funded accounts in half | 1.4 | 116 | 1.4 million|
|The same, always counting `expected` | 2.5 | 172 | 800,000|

With one lane's reports held for 300 ms, none of three million trades was refunded (m). Today's dealer takes 12 µs a side, and **56 when cash is tight** (m), over half of it in `WaitingLine.hurryForRivals`.

Spin found no fault with L2–L6, L8 and L11 on two lanes at two levels, in 29 million states, nor with a cheating child (m). Each of eight bent rules failed. Nine searches from `model/` also hold with parked LOCKs and asking parties. **Putting off a party's whole answer gives one leg,** hence L10.

## Costs and risks

- Each laned ledger adds two commits to a LOCK: about 110 ms over six (e). Give laned groups the 5 ms beat. The p99 should be 650 to 900 ms (e), but over 1 s with replicas 20 ms apart. Cash stays locked longer too.
- A lane credential's references and events are per lane. Reusing a reference with another ticket may get no 409. Nor is a ticket noticed if sent to both the book and a lane.
- Quiet children get several times the packets (e). Send to them at most every 16 ms from each lane.
- Hubs and an institution's lanes were not prototyped.

## Order

Links, flows and the models come first, and then the roots, institutions and hubs. Measure p99 when the roots land. The roots alone do not raise the ceiling far, since a large institution stops near 80,000 sides a second (e).
