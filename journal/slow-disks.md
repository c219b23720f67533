# Slow disks

**Problem.** The [outside check](../docs/internals/outside-check.md) gave one leader a disk that took 900 ms a sync. It kept sending heartbeats, so it kept the
lead, and its ledger made one entry a second. Parties heard their outcomes up to 7 s after the deadline, although only one replica of three was ill.
The simulator had slow disks, but of at most 500 ms, and a host's clock stood still through them.

## Who leads

| Option | Result |
|---|---|
| Sync beside the loop, so that two followers can commit without the leader | Built before, for speed, and [dropped](cheaper-commits.md#syncing-in-the-background). The leader could still answer nobody before its own sync |
| Hand over whenever the leader's syncs are slow | Not built. On a packed machine all disks are one, so the lead would go round for ever |
| Hand over to any follower that reports a quick disk | Built. With two slow disks it gains little, and the election that it starts needs a slow disk's vote |
| **Hand over only if a majority report quick disks** | Kept (`9d0496e`) |

"Quick" first meant that a disk had no debt of slow syncs just then. A spare follower syncs half as often as its leader, so a slow one looked quick
between syncs. It now needs two seconds without.

## Elections never ended

The test with two slow disks found no leader at all. MicroRaft gives a candidate a fixed time, which we had set to 150 ms for quick failovers, and
then starts a new term. A vote needs two syncs, so at 120 ms a sync every vote came just too late, for ever. A round trip over 150 ms
between replicas would have done the same. It may be why [packed processes once lost all their leaders](timeout-squeeze.md#margins) under overload.

A longer fixed time would slow every split vote. Doubling after each failure would leave a candidate that was merely cut off asleep for seconds after
the network healed. So only a vote that does arrive, late, doubles the wait. These are single simulated runs, from the leader's death to the next leader:

| The two survivors' syncs, ms | 0, 200 | 120, 120 | 300, 300 | 600, 600 | 900, 900 | 0, 900 |
|---|---|---|---|---|---|---|
| Before | | None in 10 s | None in 10 s | None in 10 s | None in 10 s | |
| After | 1.4 s | 1.4 s | 3.1 s | 9.0 s | 15 s | 12 s |

The longest are still slow, and we did not pursue them: a ledger with one dead replica and one such disk is out by any measure.
