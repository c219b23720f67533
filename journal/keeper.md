# Where does a ledger's memory live, besides its own machines?

[docs/internals/keeper.md](../docs/internals/keeper.md) describes the result.

## The problem

Three replicas were all that a ledger had. A custodian that lost its disks 5 s after a backup stranded all 100 million units in its omnibus ([backup-cannot-resume](bugs/backup-cannot-resume.md)). Three machines that went back to a snapshot
settled a sale that had been confirmed as cancelled, with no alarm ([old-directories-unnoticed](bugs/old-directories-unnoticed.md)). That page proves that no fix exists among the replicas and their neighbours: privacy demands that neighbours see nothing of local work.

## Options

| Design | Why not |
|---|---|
| Wait for an object store at each commit | With only delays added to the old code, at 300 trades a second, the p99 wait went from about 320 ms to 519, 658 and 1,221 for a store 25, 50 and 100 ms away, with only institutions waiting. Its outage would stop a root |
| Neighbours keep their messages, and a note of each entry's order | Replay needs every sender, and clients' commands are at no neighbour |
| Reconcile with the neighbours by meaning | It loses moves and cancels at every disaster. It remains the [last resort](rebuilding.md) |
| **A keeper that gets each entry when the followers do** | Chosen. The same runs gave 347, 556, 507 and 742 ms for a keeper 2, 5, 10 and 20 ms away, so it must be no further than a follower |

Those were single runs. A keeper that the ledger always waits for would be a fourth machine whose failure stops it, so the ledger must be able to give it up. A restore must then know whether it had. That one bit cannot be kept at the keeper or on the replicas, so it is a tag at a parent.

## Where the code left the first model

| First model | Built | Why |
|---|---|---|
| A successor asks the referee for the tag, and closes that run | It closes the keeper's newest named run, and swaps from a tag in its own log | Only leaders speak on links, and a starter has no leader. The compare-and-swap is the same proof, one step later |
| It closes that one run | It closes every run | The model found that old disks can hold a turn that is yet to be granted, beside an old group that lives |
| A restore is an operator's procedure | It is what any start does | A wipe, a rollback and a power cut then share one path, which the simulator runs at every start of a group |
| A surviving log is used only if it extends the run | Logs are compared in Raft's order | Covered books never elect without the keeper's answer, so a later term cannot hide a rollback |
| No turn starts before the last is granted | One may, and the ledger remembers the tags between | A start must turn, whatever it finds pending |
| A keeper must be level for 5 s | 2 s | An uncovered second is the dangerous one |

The keeper writes only committed entries, and holds the rest in memory until the run is closed. So its files only grow, a crash can only shorten them, and a run that continues another simply shares its files.

We first meant to elect a leader on the old disks and let it discover the loss. Its first entries would have taken the places of the lost ones, and every replica would have had to unapply them. Asking before anybody votes needs no such thing.

## What went wrong

| Fault | Found by | Fix |
|---|---|---|
| Opening a run after more than 256 entries was refused, as if all were uncommitted | The first test with a long history | The request says that its start is committed |
| A slow starter still had its peers' answers from before their election. It marked their new run as taken from a dead group, and the cash root halted itself | Seed 634 of the first 700 | It asks its peers again, as a new incarnation, after it has seen the run |
| A crash kept a run's entries and lost the note that it had been opened. The closed run before it could then never be continued, and the leader asked for ever | Seeds 349 and 558 | The keeper says that it needs a base |
| A ledger remembered 32 tags. Forty starts while its referee was cut off pushed out the one that the referee held, and a sound ledger halted | Seed 487 | Tags that may still be held are kept, up to 4,096 |
| Wiped disks waited only 5 s for the keeper. With one that was later than that, they elected a leader on empty books and halted, and the operator was offered a loss | A check, on real processes | They wait however long it takes |
| After the cash root was recovered, its children said that they were covered, but it had forgotten their tags until their next turn | The same | They ask it every 5 s |
| [A cash root that was shut out went on uncovered](bugs/old-cash-root-serves.md) | The same | It needs the depository's answer first |
| With its referee down, a keeper's pause of 0.6 s stopped a ledger until the referee was back: it had logged a turn that nobody could grant | The same | It turns only once the referee has just answered, and meanwhile tries the old run again. A turn cannot be withdrawn, since its swap may yet arrive |
| The simulator's clients read events past the gate, which the server's streams never did | Seeds 11, 69, 117 and 122 | They wait as a stream does |

**Two of three** at first went on even if the restarted disk was empty, since the keeper has all that left. But the two may both be behind an uncovered spell that only the third has seen. They would then jump terms, be refused by the referee, and make the third diverge, where waiting
for it loses nothing. So they now go on only if nothing shows the disk to be old. Asking the referee before the jump would close what is left. Only a start without the keeper [does that](bugs/late-keeper-not-loaded.md) so far.

**Old machines that still run** would win a race with their successors: they find their run closed, and turn within 200 ms, while a restore takes seconds. So a group that finds its run being loaded waits. Safety does not rest on that.

## What it costs

`bench` on `full` at 5,000 trades a second, on 32 idle cores, one run each. Every run passed and settled all that could be.

| Run | Result |
|---|---|
| `--faults 1`, without keepers (`92ed2d29`, on a noisier host) | p50 209 ms, p99 748, worst 1,261. 3.92 ms of server processor time a trade |
| `--faults 1`, with them (`9b6349ff`) | p50 182 ms, p99 737, worst 2,621. 4.35 ms |
| `--wipe` of the largest custodian | It served again after 11.0 s, and no outcome was late |
| `--wipe` of the cash root | 9.3 s, and none was late |

The two commits differ in more than the keeper, so its own share of that 11% is not known. Its wait does not show in the p99, so we built no keeper that trails the commit.

## What did not go

We expected to delete marks, witnesses and the wait for parents. But a ledger must serve while it is uncovered, and then they are all that it has. A restore keeps its confirmation too. A rebuild in its place would cut every link of a cash root that had lost nothing, and no later disk could then be tried.
`FitnessMachine` gives the one answer to whether books may serve, but the findings that feed it are still made in `Rejoin`, `Comeback`, `RollbackGuard` and `Turns`.

## Not built

A spare keeper, a jar in each base, and bases from a follower. A leader encodes a whole base on its heap, as it does a copy.
