# The simulator's oracle and faults

*Figures were recorded between `64c133c` and `08d9953`.*

## The problem

A simulator that passes shows little unless its faults reach the dangerous states and its oracle
would notice. The first 10,000 seeds with a correct oracle found nothing in the product, so both had
to be measured.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What the oracle reads | Clients' answers, committed outboxes, and raw bytes on disks and wires | The ledger's own tables | It has its own arithmetic, and still works when the ledger is rewritten. |
| Fresh reads | Each balance must be the acknowledged settlements plus some subset of those under way, judged at the end | Comparing statuses inside the read | Amounts are random, so a stale figure seldom passes by luck, and omnibus accounts are covered too. |
| Saved on a majority | Search the synced bytes for the reference at the first acknowledgement | Waiting for a power cut to lose it | It fails at the first early answer, with no fault needed. |
| Cheaters | Real replicas, with their links rewritten on the wire | A program that only sends forged messages | Harmful forgeries need a live attempt, which an honest ledger supplies. |
| When to strike | On a delicate message | At a random time | A trade's dangerous steps last a few milliseconds of a 26-second run. |

## How far the faults reach

Line coverage of `ledger` and `replica` over 1,200 seeds showed what no seed reached: two buyers with
one ticket, and every path for large packets, entries and copies. The first went into the seeds and
the second into `BulkTest`. Refusals of bad input and the expiry of history are left to the ledger's tests.

Then one defence of the replica was removed at a time:

| Removed | Random faults, 600 seeds | With faults timed around elections (`ConsensusFaults`) |
|---|---|---|
| Syncing a snapshot | Caught by seed 1 | Not run |
| Waiting to catch up before voting | Caught by seed 2 | Not run |
| Confirming leadership for a read | Caught by seed 25 | Not run |
| Session tokens | Caught by seed 504 | Passed 800 |
| In a group of five, hearing only from sound peers | Passed | Caught by seed 144 |
| Starting at the highest reported term | Passed | Passed 800; caught by seed 466 once the new leader was also held back |
| Starting with the vote spent | Passed | Passed 800 |
| Syncing the log on recovery | Passed | Not run |

Random faults seldom split a group and lose the bridging replica's disk within one election, so that
shape now has a generator of its own. The last two defences probably overlap with others: a session
token already drops a vote request sent before the restart, and a lost tail looks like an old disk.
That is reasoned, not shown.

## What it found

Two payers at a root, with funds for only one and no EXPECT there yet, each failed and gave the other
its turn, for ever, inside one command. Joining a line of short instructions had erased the back-off.
One seed in 2,000 reached it, and it showed as a run that never ended, so a stuck seed is now reported
with its stack.

For ten seconds after a READY marked crowded, a seller's ledger refused urgent sales as overload, even
with all its sales ended and the network idle. The closing trade failed on 3 seeds in 6,000. At first it
was made to wait, which hid the fault. Now a ledger with no sale open takes an urgent one, and the wait is gone.

## One bug in 100,000 seeds

Three long runs in a row each failed on one seed, and each time in recovery. More seeds would only have found the next one as slowly. The last, seed 46022951,
needed four things: a damaged page, a kill while it was mended, a power cut, and then a second replica's disk. Without the fourth, peers mended the loss and no judge saw it.
So we tried to make that bug common, on the code that still had it.

| Search | Found it |
|---|---|
| The usual seeds | Once in 100,000 |
| `RecoveryJudge`, which objects when any one replica forgets, with every ledger under random faults or skirmishes | Not in 600 |
| That judge, with `RecoveryFaults` at every ledger: damage, and then crashes while it is mended | In 11 of the first 68 |
| That judge, with `RecoveryFaults` at one ledger in 25, as seeds now are | At seed 185 of `df24d34`, and at 467 after later changes |

We had guessed that denser random faults would do. Those 600 seeds had some 10,000 corrupted disks, but a replica that is struck all the time seldom gets far enough to mend one.
That is our reading, and was not measured. On the mended code, 5,838 such seeds found nothing, without the new judge.

Relapses then found a new bug, on 2 seeds in 1,200, once they also cut a lagging group's power and removed all of a replica's postings. It was
[the rest of one](history-on-disk.md#entries-that-only-a-log-can-turn-into-pages) that we had thought fixed. Both faults are now in the seeds, and `--relapses` is that denser search.

The three seeds had been kept as tests. These new faults changed their course, so that one passed with its bug put back. Each bug is now a script instead.

Two more early warnings found nothing in 800 dense seeds each, and were not kept. One forbade any report of damage where no disk was corrupted. The other forbade a majority of
caught-up replicas that lack a committed entry; with an old bug of groups of five put back, it stayed silent while a halt caught that bug.

## Wrong guesses in the oracle

Each of these failed seeds on correct behaviour, and was replaced by an exact check.

- That replicas come to rest at one index. The roots' logs never stop, so hashes are now compared as
  each replica passes the same index.
- That a party told "expired" never gains. A cheating seller can pay itself and so deliver the
  securities for nothing, after the buyer's own clock has ended the trade. That one leg is now
  allowed, only in a run with a cheater, and for a deal whose hash a third party knew.
- That a stranger's name on a disk is a leak. A flipped bit turned `investor-i` into `investor-h`, so
  names now differ in three places.
- That healed clocks are right at once. A leader goes by its followers' last readings for up to three
  seconds, so a closing trade in that time [may be refused](bugs/closing-trade.md).
- That a client may pick a replica at random for each retry. It picked the same paused one three times,
  and missed its deadline.
- That a network at rest has no request still to come. The deaf leader's entries plan repeats up to 26 s ahead. In one seed a refused
  redemption was sent again 77 ms after the closing read, and rightly settled, so the read seemed too high by its amount.
  A run now ends only when all that was planned has happened (`FinishTest`).

## The long run of 0.1.0

Seeds 50,000,001 to 50,100,000, none used before, **all passed** at commit `dca5943`. They held 3.1 million settlements and 3.7 million refunds, and took
30 minutes on a 32-core machine that had much other work. It ran under `-XX:+UseParallelGC -Xmx12g`: with the default collector, MicroRaft's thread groups
piled up and slowed a long run to a third.

## Bugs that seeds do not catch

400 seeds at `7e4d5c6` missed roots that forget which cut-offs they have used, and 300 missed a cash root that takes a bid under a used cut-off.
Neither is among the planted bugs. `TradeTest`, `BidTest` and the model cover them.

## The oracle's allowances in 0.4.0

4. **Healing,** sometimes a power cut to every machine, and one more trade, which must settle as soon as the network is at rest. One known issue is allowed for: a ledger may [find its deadline too near](bugs/closing-trade.md) within 3 s of a wrong clock's mending, or within 1.5 s of the end of a cut or leaderless spell that held up that news on its route. Another trade then follows.

A ledger must hear its parents within 3 s of healing, or within 1.5 s of every group being whole if that is later, but no more than 6 s are allowed.

It also checks holds, dates, named parties and credentials, that nothing is left open, that every ledger with a keeper is covered again, and that no log entry makes a ledger look at accounts more often than about fifty of the largest blocks take to start. Seeds have only small blocks, so `BlockCrowdsTest` puts a hundred of the largest through a credit, a date, an expiry, their buyers' messages and controls. With cheaters, promises are judged at ledgers whose ancestors are all honest.
A party that was told `expired` may gain a cheater's leg only if an honest ledger settled that leg there, and its own ledger raised the alarm.
