# What if a part is slow, and never silent?

## The problem

One keeper's syncs took 160 ms, and every replica was sound. At 20 trades a second, 392 of 575 funded trades expired and 242 were booked late, by up to 19.6 s. At 400 ms nothing was harmed, since the keeper then seemed silent and was dropped.

Every watch that we had was a watch for silence. Each answer, however old, started it afresh. So we added slowness to the simulator, and tried eight parts at seven degrees.

The table gives the median wait over the last 5 s and the longest wait, in ms. The part is slow at every ledger of an 11-commit route, and the load is 20 trades a second. With nothing slow the median is 300. "Over" is a wait of more than 5 s, and "late" an outcome after its deadline.

| Part | Before: 90 | 160 | 240 | After: 90 | 160 | 240 |
|---|---|---|---|---|---|---|
| Keeper's sync, ms | 1,999; 2,101 | 4,302; 4,998 | over | 398; 1,454 | 397; 1,353 | 398; 1,548 |
| Keeper's link, ms each way | 2,260; 2,384 | 2,399; 3,971 | 3,297; 3,704 | 398; 1,455 | 398; 1,256 | 397; 1,257 |
| Keeper's link, ms a KiB | 697; 4,262 | over | over | 400; 1,146 | 396; 1,763 | 398; 1,752 |
| Leader's sync, ms | 1,839; 2,047 | 301; 2,018 | 301; 1,872 | 1,858; 2,057 | 300; 2,128 | 299; 2,586 |
| Leader's turn, ms | over | over | 301; 1,066 | 299; 1,391 | 301; 795 | 301; 1,026 |
| Leader's links, ms each way | 2,518; 2,708 | over | 2,505; 2,999 | 320; 1,301 | 299; 1,646 | 295; 727 |
| Leader's links, ms a KiB | over | **late** | **late** | 347; 2,352 | 299; 3,059 | 299; 5,160 |
| Leader's links to other ledgers only, ms each way | 1,399; 1,547 | 2,194; 2,449 | 2,219; 3,728 | 1,399; 1,509 | 847; 905 | 344; 518 |

A slow follower never raised the median, before or after. The simulated keeper shares its syncs properly, so the first row understates the old fault.

## The causes

| Cause | Change |
|---|---|
| Each note queued a sync of its own. A sync took every waiting note, but released one answer. So under a steady load the queue only grew | One sync is queued at a time, and releases all that it took |
| A leader gave up only a silent keeper | It counts **arrears**: the time for which a committed entry waits for the keeper, less an allowance for each answer. At 500 ms it uncovers |
| A leader gave up an opening run after 400 ms, and opened another. Each cost the keeper several syncs, so a busy keeper never caught up | Nobody waits for such a run, so it gets 10 s, and is asked ever less often |
| The keeper made each ledger's syncs for a change of run in turn, and a whole host's answers waited for any one of them | All ledgers' go side by side, and only their own answers wait |
| After a keeper's crash, every ledger of a host froze and encoded a base in one turn | Four at a time |
| A leader with a slow link or processor still sent heartbeats | If all its followers are 100 ms later than they were, it has them time each other. It hands over if they are four times quicker |
| A handover waited for the successor's answer, which a thin link never gave within 300 ms | The invitation then follows the last entry |
| A detour was left as soon as the direct path answered, however late | The direct path must be within 300 ms of the detour |

On real processes, with the cash root's keeper at 160 ms a sync, all 800 trades then settled and the longest took 1.0 s (`eb37a30b`, one run).

## What we got wrong

- In that run the ledger stayed covered. One sync released five answers, and each took its allowance off the arrears. Now only the one that ends a wait does.
- On a starved machine, twice as many ledgers gave their keeper up for slowness as for silence. So an answer is also allowed the time that its entry took to commit. Where a third of the machine was stolen, ledgers were still uncovered about 700 times in a run, on a build from before that. So silence now counts only from the commit, and a host that is full or keeps stalling waits up to 500 ms longer.
- When every disk turned slow, followers seemed quick with each other, since an echo waits for no sync. `FailoversInTurnTest` caught the handovers. A follower now adds its usual sync, and says nothing if its disk is slow.

## The keeper's own sync

In a profile of the full network, keepers and feeding them took about 3.5% of the processor time, and the sync of the keeper's log was the largest part. That log grew with each write, so each sync waited for the file system's journal.

| 12 KB and a sync, three rounds of 300 on a busy machine | Median, ms | Processor time, µs |
|---|---|---|
| Open, append, close, open, `fsync` (0.5.0) | 0.76 to 1.11 | 305 to 425 |
| Append to an open file, `fdatasync` | 0.74 to 0.96 | 281 to 363 |
| **Write over old blocks, `fdatasync`** | 0.32 to 0.37 | 114 to 134 |

So each file of that log is now written over the one before last, with a salt in its checksums. Filling a new file with zeros would have doubled the bytes. Each new file costs a sync for every ledger, so a keeper of hundreds makes them up to 32 MiB. Neither gain was measured on a whole network.

Each entry is still written twice, to that log and to its ledger's own file. That is about 5 KB of a trade's bytes. Writing it once would need the ledgers' files to point into a shared log that is compacted.

## Options that lost

- **A limit on how many entries the keeper may lag.** An entry is 1 ms at a root and 125 ms at a leaf.
- **A fixed limit on each answer's age.** At 200 ms, one slow sync uncovers a ledger. At 500 ms, a keeper that takes 450 for ever is kept.
- **Handing over on late answers alone.** We built that first. `SlowGroupTest` showed two needless elections in a group that was slow all over. A leader cannot tell whose fault a round trip is, so it needs the followers' word.
- **Continuing a broken run, so that a crash needs no base.** A power cut can leave a hole in the middle of a file. The ledger would count as covered until the patrol found it.

## What is left

- Slowness under the thresholds is borne: about 60 ms at a keeper, 100 ms of a leader's round trip or sync, and 150 ms to a neighbour. It adds to each commit, and no queue grows.
- A leader does not hand over during a flood, nor to a follower whose machine is 60% busy or loses a tenth of its time to other tenants. It could not tell its own slowness from the load's, and admission then refuses the excess. One that was invited to lead stays for 30 s.

## Tests

`SlowPartsTest`, the stage `slow-parts` of the seeds, `KeepersDiskTest` and `SharedSyncsTest`.
