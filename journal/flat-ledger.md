# A flat ledger

**Decision: records and parties are rows of numbers in pages that are copied on write, outboxes are bytes, and an entry's cold data is loaded together.**
That removed the stalls. It bought less speed than we expected. The accounts have [their own page](flat-book.md).

## The problem

At `daf203f` a trade cost about 400 µs at the margin, and 242 of that was applying entries, against a floor that we had derived at 65 for everything. The same object graphs
made a snapshot hold the loop for seconds, and made [a crowd of timers](unmatched-sales.md) stop a root.

## The design

| Part | Choice | What else we weighed |
|---|---|---|
| Rows | Pages of 64. A new row takes the lowest free slot. A freeze shares the pages | One array for each table would need a copy of up to 200 MB to freeze |
| Order | Snapshots and timers go by a serial number, never by slot | Storing slots would tie the format to memory, and let an institution's internal trades reorder its messages |
| Index | Open addressing under a secret salt for each replica | The old table had a tree for colliding keys, and the archive used SHA-256 for each key |
| Timers | A store for each, under a tree of lower bounds | Lists by span had to be sorted when due |
| Venues | An offer or a match is the relay's own row | They were two more tables under the same key |
| Parties | One row, three named states, and the order as the bytes that the archive wants | One object with flat fields could not be frozen without a pause |
| Messages | Bytes from outbox to log. One that carries a secret leaves out the hash | Naming records by their place on the link was not built: it changes every forger and checker, and bandwidth was not the first limit |

Messages are still decoded into records, so that `Party`, `Relay` and the venues read in the protocol's order. That is why the goal of 15 KB allocated is missed.

## What each change gained

`experiments/ledger/run` applies the `full` workload to one replica of every ledger on one thread, at 50,000 trades a second in entries of 25 ms. Its digest of all
outcomes and balances at `436ac46` equals that of `daf203f`. These are single runs on quiet 32-core machines. Compare only within a group, and ignore differences under 5%.

| Build | Depository | Cash root | Custodians | Banks | Institutions | All, µs a trade | KB allocated | Bytes logged |
|---|---|---|---|---|---|---|---|---|
| `daf203f` | 4.1 | 6.7 | 6.5 | 8.5 | 44.8 | 70.5 | 31.7 | 2,679 |
| Flat records, parties and book | 3.7 | 4.8 | 6.0 | 6.9 | 33.5 | 54.9 | 23.1 | 2,230 |
| With a first lookahead | 3.5 | 4.3 | 5.3 | 6.0 | 35.4 | 54.5 | 25.8 | 2,230 |
| | | | | | | | | |
| Flat, on another machine | 4.0 | 4.4 | 6.2 | 7.5 | 37.0 | 59.1 | 23.4 | 2,227 |
| With a shallower index of outcomes, and denser counts of cut-offs | 4.4 | 4.8 | 6.7 | 7.7 | 35.1 | 58.6 | 23.1 | 2,227 |
| With the lookahead as shipped | 3.3 | 3.8 | 5.0 | 6.2 | 30.9 | 49.1 | 27.9 | 2,227 |

Flat records and parties alone (`af41a76`) gave 73.4 against 78.9 on a busy machine, and were slower than `daf203f` on the six-ledger network.

**A wrong guess: that objects were the cost.** They are cache misses either way. On these machines anything outside a core's own 1 MB takes 150 to 190 ns when loads depend on each other, and
13 ns when they do not. Allocation flushes that cache every few dozen trades, so everything that a trade touched 25 ms ago is cold. A seller whose data is all warm takes 7.5 µs, and half
of that is the index of outcomes; in the network it takes 17.

**The first lookahead gained nothing.** It started each party's loads in one long loop body, some depending on others, so only two or three were ever on their way. The second works out
all addresses first and loads in tight loops, a stage for each link in the chain.

**On a full machine it gains no CPU.** At 58,000 a second on 32 cores, the nodes took 429 µs a trade without it and 427 with it. In place, applying is about half as slow again as alone, and we suspect
that the cores share their pipelines in pairs, which hides misses already. We kept it for loops that have a core to themselves, as a root does on separate machines. It is skipped for entries of under eight inputs.

## Around the ledger

Each row is one 25 s run of `full-spikes` at 58,000 a second on 32 cores, before [bids](four-trips.md). The p99 is of the five seconds with the second spike, and of the five after.

| Change | Nodes' CPU a trade | p99, ms | Kept |
|---|---|---|---|
| None | 450 µs | 1,711; 719 | |
| Followers apply 32 KB at a time, between reads of the network | 436 µs | 1,238; 711 | Yes |
| That, with 21 loops of leaders in place of 16 | 469 µs | 1,578; 1,071 | No: loops waited for a core 35% of the time, not 25% |

At 70,000 a second of `full`, the parallel collector took 368 µs against G1's 376 to 397, but its tail was far worse. Six processes in place of fifteen saved a tenth of the CPU, in compiling, and lengthened the tail.
Both are gains of packing, and neither was kept.

**A stall after a minute, [later traced to the disk](syncing-beside-the-loop.md).** Long runs of `full-spikes` were steady until about their 55th second, and then fell behind. Each row is one run, on a machine of its own.

| Build | Offered | The whole run's p99 | The worst five seconds before the stall |
|---|---|---|---|
| As above, with bids | 50,000 for 120 s | 12.1 s | 1,371 ms |
| Snapshots at evenly spaced turns, and a warm-up that reaches the peak rate | 48,000 for 120 s | 10.6 s | 1,037 ms |
| That, and history synced in the background | 48,000 for 75 s | 2.8 s | 1,567 ms |

We first guessed that every host's log reached its budget together, and that their snapshots came in a rush. Spacing them did not move the stall. During it the processors waited for the disk
a third of the time, against an eighth before, so we guessed at history piling up unsynced. Syncing it early held the dirty pages to 1.3 GB, and the stall was shorter but came at the same moment.
The disk's time spent on discards also rose just then. What is left is the trimming of replaced files, or a limit in the virtual disk's host after some 35 GB. Both changes were kept, and neither was timed alone more than once.

Pacing makes it worse: a stall of a few seconds starts the throttle, and the sales that it refuses wait up to 17 s.

## Where the rest goes

A profile at 58,000 a second, with bids:

| Part | Share of the nodes' CPU |
|---|---|
| Applying, at followers | 36% |
| Applying, at leaders | 19% |
| System calls, for the network and the disk | 11% |
| The optimising compiler, in fifteen JVMs that had run for a minute | 12% |
| HTTP, snapshots, consensus, TLS and the collector | 22% |

No function has more than 2% by itself. The largest step left is a third replica that keeps the log and applies nothing, which would save at most 18%, and cost a slower second failover.
