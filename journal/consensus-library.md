# The consensus library

*Figures other than the trial's were recorded between `6de7c12` and `a27c961`. The library has since been [replaced](failover.md).*

## The problem

The full network is 2,001 replicas, and has to run on one machine as well as on hundreds. A six-deep trade waits for
about 43 commits, one after another. And the promises are to be checked in a deterministic simulator, so the consensus
code must run without threads or clocks of its own. Writing Raft again would have met all three, and left elections and
log matching resting on code that nobody else had ever run.

## An earlier trial

These figures come from a throw-away trial before the project began, and were not measured again. It ran three JVMs on 20
cores over loopback, with 100-byte commands and a real 0.23 ms `fdatasync`; ranges span three short runs. The MicroRaft
side had a shared log with no recovery, while Ratis had its full store, so the comparison leans towards MicroRaft.

| | MicroRaft 0.9, with TLS | Ratis 3.3.0, without |
|---|---|---|
| A lone commit, median | 0.3-0.5 ms | 1.2-1.8 ms |
| Unbatched commits a second over 600 groups | 254-458k | 4.9-5.6k |
| Threads in a JVM with 600 groups | 35-38 | about 4,000 |
| Cores used by 600 idle groups | 0.2 | 4.0-4.6 |
| From a leader's death to the next commit | 0.86-1.19 s | 0.91-1.60 s |
| Runs in a simulator | Yes | No |

SOFAJRaft 1.4.1 set aside 141 MB of disk for each replica and never started 600 groups. Aeron Cluster was not tried.

## The decision

MicroRaft 0.9, pinned, and used for elections and log matching only. It is thinly maintained and several fixes need its
`impl` classes, so those are confined to `RaftGroup` and `LibraryMachine`.

| The library | What we do | Test in `ConsensusTest` |
|---|---|---|
| Serves stale reads under a lease | Only linearizable queries, after an entry of the leader's own term | `aPausedLeaderNeverServesTheOldBooks` |
| Ignores the term in a refused pre-vote, which can leave two live replicas leaderless | Move to that term | `twoReplicasElectThough…` |
| Counts heartbeats in whole seconds | Run its clock four times as fast | `aLeaderIsReplacedInAboutASecond…`, `aLostAppend…` |
| Rewinds a follower one entry a round trip | The refusal carries a hint | `aNewLeaderFindsALaggingFollowersPlace…` |
| Limits an append by count, not size | Cut it at 1 MiB | `anAppendIsLimitedInBytes` |
| Spends eight messages on a commit | Two, and [a batch](cheaper-commits.md#a-spare-follower) every 100 ms | `aCommitTakesOneAppend…` |
| Leaves a new entry unsent until the next heartbeat if a read confirmation was in flight | Send after every reply | `aWriteJustAfterARead…` |
| Expects each flush to be real | Flushes only fill a batch, and whatever vouches for the disk waits for the turn's sync | `aFollowerWhoseSyncFailed…`, `aLeaderWhoseSyncFails…` |
| Swallows a state machine's exceptions | Entries are queued, and applied outside it | `anEntryThatCannotBeAppliedHaltsTheHost` |
| Mishandles learners | There are none | `aGroupHasThreeOrFiveVoters…` |

The unsent entry was not known from the trial. It turned up in reading the library's reply handler, and would have cost
up to 250 ms for any write that closely followed a read.

## Snapshots are not the library's

It snapshots every N entries, on the Raft thread, on all replicas at the same index, and keeps the chunks on the heap. No
single N suits both a root and a quiet institution, and a shared log needs snapshots when the *disk* says so. The plan was
to give it handles to files. In the end it gets markers with no state at all, which only let it drop entries from memory.
Durable snapshots belong to the store. A follower that is too far behind fetches a copy frozen on demand, by the code that
[rejoining](rejoining.md) needed anyway, so there is one transfer protocol and not two, and a newer snapshot cannot restart it.

## One entry in flight

The library does not pipeline, so an entry proposed while another is in flight reaches no follower sooner. The leader
therefore waits and packs: the number of entries is bounded by the round trip, whatever the load.

## What went wrong on the way

- **Timers on a shared 25 ms grid.** The aim was for idle replicas to wake together. It also made both followers stand for
  election in the same millisecond, and rounded away the library's jitter: the first failover tried took three terms and
  1,580 ms of simulated time. Now only heartbeats keep to a beat, with a phase for each replica number, and the same
  failover took 1,091 ms.
- **Commit news only on the next append.** With the watermark arriving at a steady trickle, the depository's followers were
  one entry behind for ever, and "all replicas have applied the same" was never true. The news now goes alone if nothing follows it soon.
- **Timeouts that counted a host's own stall.** In an overloaded run of the full network with no fault injected, about 330
  leaders stepped down within five seconds, soon after the first snapshots. What stalled the loops was not established. But a
  loop that wakes from a stall runs its timers before it has heard anything, so one shared stall makes every leader
  conclude that it has lost its majority. The library's clock now skips such gaps, and recycling segments moved off the loop.
