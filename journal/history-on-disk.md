# History on disk

*Figures that name no commit were recorded at `91c6c2a`.*

## The problem

Finished instructions were pages of bytes on the heap, with two indexes of 16 bytes a slot, and every snapshot wrote them all again.
Thirty minutes at 5,000 trades a second is 18 million outcomes, three times over, and a ledger refused work at 10 million.
There were no postings at all, and statements and audits need several times as many of those as of outcomes.

## Where the pages go

Only the last row was built. The others were ruled out by reasoning.

| Option | Why not, or why |
|---|---|
| An embedded database for each ledger | 2,001 replicas share 12 processes, each store would bring its own files, buffers and syncs, and the simulator could not tear its writes |
| Keep the write-ahead log for good | It is shared by a host's ledgers and differs between replicas, and a statement would have to replay it |
| Write pages in the background | It needs a bounded queue, reads that look in that queue, and an order against snapshots. The loop already waits for a sync every turn, and a write to the page cache is much less |
| **Fixed pages that depend only on the log, written on the loop, synced before a snapshot** | No sync is added to a turn, and recovery is the replay that already existed. A page has the same number and bytes everywhere, so a copy is incremental and any peer can mend one |

Each write opens and closes its file, so that a host of hundreds of ledgers holds no descriptors for them. All of that, with the copy into the
page cache, was 1.4% of the servers' CPU samples.

## Finding a reference

*An [index on disk](index-on-disk.md) has since replaced the one chosen here.*

| Option | Memory for each outcome | Catch |
|---|---|---|
| The old tables | 43 bytes or more, on the heap | A table is rehashed in one step |
| Sorted runs on disk, with a filter for each | About 4 bytes | Without merging, a day at full rate leaves thousands of filters to ask. Merging is a second storage engine |
| A hash table in a mapped file | None | Random dirty pages compete with the log's syncs, and it cannot be trusted after a crash |
| **A series of tables of 4-byte slots, outside the heap** | 11 bytes | It grows with what is kept, and a start reads the kept outcomes to build it: 9 s for 2 million |

A slot is 17 bits of a digest and 15 of a page number. Every hit is confirmed on its page, so the answer is exact, and the index need not be
replicated state. Events need no table of their own: a client's first event on each page is one more key, and a look-up counts down to it.

## Opening balances

Working back from today's balances would make an old statement read everything since. Stating every balance in one log entry would stop a
large ledger's loop. So a checkpoint is written 16 balances a command, amid other postings, and says after each step how far it has got. A reader
counts a posting inside a checkpoint only if its account has been passed. The first draft inferred that from the balances themselves, which is wrong for an
account that was passed while empty.

## The cost

`bench` on `medium`, 3,000 trades a second for 30 s, on 32 busy cores (load average 30 to 120).

| | Before (`900abda`) | After (`3798423`) |
|---|---|---|
| The servers' CPU a trade, three runs each, alternately | 2.03, 2.17, 1.83 ms | 2.12, 1.94, 2.10 ms |
| History's share of the servers' CPU samples, one run each, by JFR | 2.3% | 6.0% |

The first row's difference, 2%, is inside its noise. The second puts the cost at about 4%. A later build, with other work removed, had a share of 6.8%. Neither row
counts the kernel's writeback.

Disk is 5.9 KB a trade over all replicas. Two thirds of a posting is its hash and secret. The hash could be computed from the secret, but an audit
that checks one against the other would then check nothing.

## Wrong guesses

- **Damaged postings cost a replica its snapshot,** at first, as damaged outcomes do. But an operator who frees a full disk by deleting old postings on
  every replica would then have lost the books, and a page that no peer had would have blocked every copy. No log entry reads a posting, so now they are mended apart.
- **Mending apart did not mean that a replica could call itself caught up meanwhile.** On one seed in 68,000, disks failed one at a time, each after the last had
  "recovered", and a page's last copy went. Since `821de92` a replica counts as failed until its check and repairs are done, or for five seconds if no peer supplies a page.
- **Decoding a page to confirm a hit looked cheap.** A move is looked up as soon as it is added, and one ledger took 7,200 moves a second. With the
  references compared before anything else is decoded, and the newest outcome at hand, it took 37,000.

## Entries that only a log can turn into pages

A leader applies first. For a moment its page of postings is the only one, and the other copy of that history is an entry in a follower's log that the follower does not
know to be committed. If the leader loses the page and the follower then takes its copy of the ledger, both are gone.

| Option | Result |
|---|---|
| Apply the follower's log if it holds the copy's own position (`0e5ff55`) | Missed every copy that had gone further. Found on 2 seeds in 1,200 |
| Also apply entries of the copy's term | Not built. In both seeds the copy was three or four terms ahead |
| Refuse a snapshot whose postings are missing | Not built: postings lost everywhere would cost the books |
| Keep where each earlier term ended, in snapshots and copies (`92d2205`) | **Chosen.** An entry was committed if its term ended at or after it. It costs 12 bytes a term, for the last 1,024. The same search then passed 5,000 seeds |

## Does the simulator notice?

Its seeds use pages of 256 to 1,024 bytes and often a keeping time of seconds, and end by auditing every replica against its parents. With the sync of
pages before a snapshot removed, 10 of the first 25 seeds that ran failed.

## Long histories in 0.1.0

Recorded at commit `c7f4df0`, on a busy 32-core machine (load average 20 to 50), with the network of `./tidewater up`, whose processes use only the quick compiler.
`alder` was given moves through `POST moves/batch`, each of which makes two postings.

| | Result |
|---|---|
| The leader's heap after a full collection, at 0.5, 1, 1.5 and 2 million moves | 39, 41, 35 and 44 MB |
| Its snapshot, at 2 million moves | 19 KB |
| A statement of a million movements, by `./tidewater statement --out` | CSV, 109 MB: 4.1 s. JSON, 198 MB: 4.7 s. The replica's resident memory rose by 1.5 MB |
| A statement of the last second, after 4 million postings with no checkpoint | 3.9 s |
| `audit export` of a million postings; `audit verify` of 4.8 million | 1.5 s; 2.7 s |
| A start with 2 million kept outcomes | 9 s |
| A rejoin with an empty disk and 468 MiB of history | 7.2 s, in a process that peaked at 145 MB |

## Damage, case by case

| Found | Result |
|---|---|
| A bad page among the newest 16 MiB of another tape than the postings, or of an index, at a start | A warning. The replica sets its snapshot aside for good, and takes a copy from a peer |
| Any bad page that an entry needs | The host halts. It notes the page in `missed-*`, and its next start does as above |
| A bad page met by a read, a peer or the daily check, or among the newest 16 MiB of postings after a start | That read fails, and the client may try another replica. The page is replaced from a peer, with a warning |
| A missing or short file, or a bad page among those newest postings, at a start | The same, and the replica [doubts](../docs/internals/replication.md#the-disk) its disk until it has caught up |
| A page that is bad when it is first read back, before a snapshot names it | Postings that have only rotted are replaced from a peer. For outcomes, or a write that the disk has lost, the host halts, and its next start writes the page again |
| A page that no replica has | It comes from the keeper. `history_incomplete` lasts until then |
| A page of postings that the keeper lacks too | A warning. Statements that need it fail, and so do exports and backups until it expires. Settlement goes on |

A page that has landed in another ledger's or tape's file is a bad one. Each replica reads all its history in the background, at least once a day.
