# Switching while serving

## The problem

One changed class made an operator stop, gather every disk and convert it, at a moment agreed with all its neighbours. No bug could be fixed in a live network.

## Where the next release runs

| Option | Why not |
|---|---|
| Replicas of two releases in one group | Every release would have to carry the last one's rules |
| A second process beside each replica | It needs a second heap, ports that change hands, and a supervisor that lets its main process exit |
| **A second class loader in the same process** | Chosen. The heap already has room for two copies of the books, and the JDK's TLS stays compiled |

The choice paid twice. A whole group that restarts cannot tell that its disks are not old, so it needs all its replicas, or its keeper and its referee, and the cash root has no referee.
A process that never stopped knows, so two of three can switch by themselves. The price is memory: a small replica had 231 MB resident after a switch, beside 135 MB for one that had not switched, until it restarts.

The jar reaches a machine only through that machine's own shell. An upload would be handier, but an operator's token could then run any code there.

## Warming

All figures are single runs on 8 cores of a busy machine, with every replica on it. The pause runs from the request until each ledger has answered a fresh read.

| | Pause, ms |
|---|---|
| `small` at 200 a second, all 15 ledgers in one group of processes; the next release only loads its classes and opens the books | 6,490, and four outcomes were late |
| 14 of them, after settling trades on a practice network for 8 s | 3,203; with `--faults`, 3,930 |
| The cash root alone, in the same two runs | 851; 1,117 |
| A million accounts, at 200 a second | 5,059 |
| The same, idle | 4,154 |
| The same, once a snapshot's accounts were appended with no search, on cores of its own | 2,785 |

We had guessed that our own classes were what was cold. Netty, Jackson and the lambdas' first links cost more, and only a real network reaches them all.
Of the last row, 0.5 s is the snapshot, 1.8 s the start, of which 1 s opens the accounts, and the rest an election. So the pause grows with the books.
To remove that, the next release would have to keep the books that it rehearsed on, and be handed only what has changed.

## The keeper

A new run at the switch needs a whole base, history and all, so the ledger would wait for that or go uncovered. The run goes on across the Stop instead, and each base says whose rules wrote it.
A recovery begins under the earlier release, which either replays to the Stop or learns from the base that it is over, and then switches as any replica does.
We did not send jars to the keeper: the operator's folder has them, and a recovery needs that anyway.

## A replica that missed the Stop

At first it dropped all of its log that it had not applied, since a majority hold the Stop. The simulator objected in 7 of about 140 seeds: entries that it had applied before a restart were gone.
A Stop now lists where each earlier term ended, so such a replica applies all that leads there, and drops only what can never commit.
The simulator also found a process that followed in one ledger and so could not stop it. A follower now asks its leader.

`model/switch.pml` holds over 17 million states, and each of its five rules gives a fault when it is removed. Levels have [a model of their own](going-back.md).

## Levels

One level stands for both trees, though a transfer uses only one. Two would have cost a byte in every ticket and note, to let a new kind of transfer through a little sooner.
A child tells its parent only its own level, or a custodian would learn when its client's bank upgraded.

One pinned digest of the formats would have had everybody who changes an unreleased level collide. So only a released level has a record, which is what each decoder makes of fixed inputs.
It misses a change of meaning that leaves the bytes alone, and fields behind a check digit show only by their size. The rules need no record, being a digest of the classes.

## Not done

Three replicas cannot yet become five. A keeper is upgraded by a restart, which left its ledgers uncovered for about 5 s. Only a stand-in has ever been the next release.
