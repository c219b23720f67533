# The largest institution's loop

**Decision: a busy ledger that has cores to spare keeps only the deciding on its loop. Other threads prepare its entries while they wait to commit, write its postings, spell its long answers and carry its peers' connections. A packed host does none of this.**

## The problem

The largest institution of `full` has a side in one trade of seven. So a spike of 200,000 trades a second is 29,000 sides a second on one loop, and twice that in `full-dominant`.
That allows 34 µs a side with nothing to spare, and 17 µs in `full-dominant`. The aim was 22. On [separate machines](where-the-time-goes.md), at `eecf645c9`, its leader's loop took about 50.

| Share of that loop, while it was overloaded | % |
|---|---|
| Applying, which includes the next three rows | about 75 |
| Notes | 11 |
| The filters of the archive's indexes | 6 |
| Counting what is due from each account | 3 |
| Refusing requests before the log | 6 |
| Its peers' sockets | 5 |
| Spelling receipts and events | 3 |

So moving all input and output could gain a quarter at most. Most had to come out of applying.

## Method

`bench --alone institution-001` on the workload `largest` gives one institution a side of every trade, and processes of its own. It needs more than the four cores that we had: six compilers took them all, and under 1% of the trades settled.

So we recorded that institution's log at 25,000 sides a second, with an entry every 10 ms, and had builds take turns at applying it in one JVM, 25 entries at a time. Every pass ended with equal digests.
The figures are the applying thread's processor time. Others used the machine, and one build took from 12 to 34 µs a side in different passes, so only the ratios within a pass mean much.
On that machine any load that misses a core's own cache takes about 200 ns, whether the table has 4 MB or 128.

## What each change gained

| Change | Applying, against the build without it | Kept |
|---|---|---|
| Decoding entries and hashing their messages on another thread | 0.98 to 1.00 | Yes, since the next row needs it |
| Loading a side's ids and sweeps ahead, and counting [dues](cheaper-applying.md) from the oldest. It needs no spare core | 0.95 to 0.99 | Yes |
| The other thread also works out each side's guess, the digest of its counterparty's name and its stored form, and searches the archive's older runs | 0.83 to 0.89, with the first row. The loop allocates 5.3 KB a side in place of 7.0 | Yes |
| Writing all postings and actions behind the loop, and not only those of children's omnibuses | 0.93 to 0.96 in one JVM, and 0.99 to 1.00 in another | Yes, narrowly. One kind of stand-in now serves every account |
| No limits on inlining in such a process | 0.89 to 0.96, in two JVMs side by side | Yes |

Three more changes lie outside applying, and were not timed alone. The shares above are the most that they can gain.

- Receipts and runs of events of 32 items or more are spelt on another thread.
- Its peers' TLS and socket calls have their own thread, as [a root's](busy-loops.md) do.
- When part of a batch is put off, the rest is cut from the bytes that were already encoded. Encoding it again was half of the cost of refusing.

## On real processes

In [the run at `58c030431`](where-the-time-goes.md#at-58c030431), each of this institution's replicas had a machine of 4 cores to itself. That build had every change above but the postings and the cut batches.
The figures are the loop's running time over seven seconds of each step of `full-stairs`, divided by a seventh of the offered rate.

| Trades a second | Sides a second | The leader's loop ran | µs a side at the leader | At the two followers |
|---|---|---|---|---|
| 49,000 | 7,000 | 0.28 | 40 | 27; 36 |
| 65,000 | 9,400 | 0.35 | 37 | 31; 32 |
| 82,000 | 11,700 | 0.43 | 37 | 30; 33 |
| 98,000 | 14,000 | 0.48 | 34 | 27; 31 |
| 115,000 | 16,400 | 0.57 | 35 | 31; 31 |

**So a side takes 35 µs, and the aim of 22 is missed.** This loop would be full at about 200,000 trades a second of `full`, and at half that of `full-dominant`.
The earlier 50 µs was on a shared machine, so not all of the fall is due to these changes.

Applying is now 83% of the leader's loop, and its profile is flat. The largest item is writing pages and the log, at 6%, and nearly half of that was postings, which have since left the loop. Checksums and parity are about 9%, which includes waiting for the rows that they check.
So more threads can gain little. The rest must come from a side that touches fewer tables.

We also ran a small network in one JVM, with the leader's loop on a core of its own. It gave 44 to 51 µs before and after, since the compiler overloaded it and few sides shared each entry. It was no use as a measure.

## Why results cannot depend on it

Replicas differ in what they have prepared, so a prepared command must give the same result as a plain one.

- A `Foresight` holds only what the ledger would work out itself. A part that rests on the books names what it rests on: the pair's key for a guess, and the very set of runs for "the archive lacks it". The ledger uses it only if that still holds, and always searches its newest keys itself.
- The other thread reads filters that the loop may be freeing. Each block has a checksum, and one that fails it counts as "may hold".
- An entry that a new leader replaces has another body, so what was made of the first is never applied.
- Each ledger test has a twin, whose commands are prepared from the books of one command earlier and whose postings lag. In the simulator half of the processes prepare every entry. Digests must agree in both.

## Wrong guesses

- **We expected decoding ahead to gain its whole share of the profile.** But the objects that one core makes are cache misses for the other, and that costs as much as making them.
  Work is worth moving only if its result is much smaller than what it reads or computes: a hash, or one bit for a dozen filters.
- **Postings were 7% of the profile, and moving them gained half of that at best.** Probably their misses were on accounts' rows, which the loop needs anyway.

## What is left

| Share of applying the recorded log, with every change | % |
|---|---|
| Loading rows ahead, which only the loop's own core can do | 19 |
| Booking a settlement | 11 |
| Starting an attempt | 9 |
| Adding to the archive | 6 |
| Timers, mostly of trades that never settle | 6 |
| Listing a guess and closing it | 4 |
| Notes | 4 |
| Vetting | 4 |

| Not built | Why |
|---|---|
| The archive's tape and index behind the loop | The next side may search for what the last one added, so the loop would keep a second index |
| Vetting on a command's bytes | Two thirds of vetting is finding the account. Decoding has left the loop |
| A guess with no listing | It would be a second copy of the rules of matching, for 4% |
| Clients' TLS on another thread | Reading their requests, with the TLS, was 3% of the leader's loop |

A backlog still makes a side dearer in two ways. Past 8,192 unmatched sides with one counterparty, each is filed by its terms, which took a tenth of the loop. And the leader searches the archive for each side that it refuses, with no loading ahead.
