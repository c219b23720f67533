# Threads under one log

**Decision: a busy root stays one ledger with one log. Its loop decides, and other threads decode ahead of it and write postings behind it.** [Lanes](lanes.md) are not built. Their prototype stays in `experiments/lanes`.

## The problem

A root has four to eight cores, and [one loop](match-in-one-row.md) cannot be made twice as quick. The target needs 200,000 trades in a second.

## The two designs

Figures are measured (m) or estimated (e).

| | Threads under one log | Lanes and a book |
|---|---|---|
| Ceiling of the cash root, on the virtual machines of the full network | About 150,000 a second (e), from the 6.5 µs below | Two lanes applied 1.7 times as many as one ledger, and four 3.1 times (m, bare ledgers of 0.3.0) |
| A trade's wait | The same | Two more commits for each lock. A commit took 15 to 30 ms there when calm, and 57 to 72 ms with a site lost (m). A trade locks at both roots in turn |
| Keepers | The same | A feed, a base and a run for each lane and the book. After a loss they must all go back to one moment, which nothing does yet |
| Bookmarks and links | The same | Each child has a link and bookmarks with every lane. That fixed cost already fills the machines |
| Names | The same | Notes go by address and not by hash, so the mailbox stays in the book, and stays serial |
| Rebuilding from neighbours | The same | Seals and testimony name positions on one link. Each would need its lane |
| Record dates | The same | One cut across all lanes |
| Code | About 400 lines for postings | 10,000 lines before the last five rows (e) |

Threads carry the steady rate and cost a trade nothing. **On those machines a spike of 200,000 still queues,** for about a third of a second (e). Lanes would drain it, but would add 60 to 280 ms to every trade (e). They are still the only way to a much higher rate, since what is left on the loop is the decision itself.

## What each thread gained

The loop's time for applying, against the same build without that thread, in the [replay](match-in-one-row.md#how-it-was-measured).

| Thread | Cash root | Depository | Largest bank |
|---|---|---|---|
| Messages are decoded, and secrets hashed, ahead | 0.95 | 0.89 | |
| Postings are written behind | 0.93 | 0.88 to 0.94 | |
| Both | 0.88 | 0.81 | 0.80 |

The replay has no disk. Writing the pages was a further 5% of applying on separate machines, and has left the loop too.
It decodes on the loop's own core, outside the timing, so it does not show the cost of fetching the result from another.

**Postings.** No decision reads a posting, and the digest takes each one's account, asset and amount on the loop. So the loop only lists them. The other thread makes the lines, chains the pages and writes them. Whatever reads the tape first waits for it, and so do a snapshot and any other use of its files. A failure there halts the host.
The ledger still has no thread of its own: it hands work to a `Behind`. In the ledger's tests every twin writes as late as it may, and must come to the same pages.

## On separate machines

The full network ran its stairs once before these changes and [the others](match-in-one-row.md), at `eecf645c9`, and once after, at `58c030431`. These are from the 40th second to the 100th, when it was overloaded and tried many trades twice.

| The busiest loop, µs for each trade that settled | Before | After |
|---|---|---|
| Cash root | 7.8 | 6.5 |
| Depository | 7.3 | 5.5 |

**That is less than the replay promised, and far from the aim of 2.5.** The two runs had different machines, and the second also sent the log once and had wider inlining. Applying is still 80 to 88% of each loop, and its profile has the replay's shape, at twice the time. The thread for postings took an eighth as long as the loop, and the one that decodes a sixteenth.

## On real processes

`root-load` offered 50,000 a second, with all seven processes and the mocks on four cores of a busy machine. Those cores were full, so a loop's turns were half empty, and this shows no limit. Each is one run.

| A loop's µs a trade | Settled a second | Cash root's leader | Its followers | Depository's leader | Its followers |
|---|---|---|---|---|---|
| With only the batches and the new rows | 34,700 | 7.9 | 5.3; 5.6 | 8.0 | 5.2; 5.7 |
| `2cfa29c8a`, which also sends the log once | 27,500 | 4.7 | 3.6; 4.7 | 5.3 | 3.0; 3.5 |

Fewer settled, and each whole process took more, so the threads cost cores where none is spare. Wider inlining may also have kept the compilers busy.

## What lost

| Idea | Result |
|---|---|
| Handing over each entry's postings | 0.98 at the cash root, where the profile had promised 0.90. Waking the thread took 2% of the loop, and finding each omnibus in a map 3%. Now about 2,000 go at a time |
| Waiting for the postings at the end of each entry | Not built. The thread would have to spin between stretches, perhaps on the loop's own physical core |
| Seals and outboxes behind too | At most 0.86. The digest must cover seals before an entry is confirmed, and a leader sends from its outboxes just then, so the loop would wait. Batches took most of that cost instead |
| Matching on several threads, by hash | Not built. A lock needs its payer's balance after all earlier settlements, and each link needs its order. A third of applying would stay serial (e), and timers, allowances and snapshots would each be split |
