# What the outside check found on separate machines

**Problem.** The [outside check](../docs/outside-check.md) had run only on one machine, where a killed process keeps its page cache, every disk is fast and
there is one clock. So nothing outside the simulator had tried power loss, slow disks or skew. It had also missed two of six planted bugs.

## What the runs found

Every full run is here. A rehearsal plays the separate machines' faults on one machine: a preloaded library delays a process's syncs and shifts its clock,
power loss is only a kill, and partitions are left out. A "one clock" run shifts the clock of one replica of every ledger in that way, throughout, and strikes nothing.

| Run | Commit | Trades | Result |
|---|---|---|---|
| Rehearsal, 813 s | `7842c5f` | 69,141 | **Two outcomes were heard late,** 3.5 and 6.9 s after their deadline |
| One machine, 180 s | `36513e1` | 15,290 | Passed |
| Separate machines, 854 s | `3c4da75` | 72,055 | Passed |
| Rehearsal, 784 s | `1689856` | 67,031 | Passed, with three leaders at 900 ms a sync |
| Separate machines, 801 s | `0aed63f` | 68,642 | Passed |
| One machine, 180 s | `0aed63f` | 15,622 | **`retire-authority` refused** |
| One machine, 180 s | `1b54971` | 15,491 | Passed. No two replacements overlapped |
| Separate machines, 793 s | `1b54971` | 68,022 | Passed |
| One machine, 180 s | `0e5ff55` | 15,832 | Passed, with two replacements at once |
| Separate machines, 850 s | `02eabb3` | 72,946 | **Two statements were refused,** rightly |
| One machine, groups of five, 180 s | `02eabb3` | 15,360 | Passed |
| One machine, 180 s | `02eabb3` | 15,445 | Passed |
| One machine, groups of five, 180 s | `92ac1a1` | 15,410 | Passed |
| One clock +120 s, 70 s | `02eabb3` | 5,884 | **Open periods were marked final, and dry runs refused** |
| One clock +120 s; +3,600 s; -120 s | `93dbc7f` | 6,034; 5,808; 5,837 | **Dry runs were refused** by the two fast clocks |
| One machine, groups of five, 180 s | `93dbc7f` | 15,215 | Passed |
| One clock +120 s; -120 s | `c4fa615` | 6,059; 5,843 | Passed the 40 checks that had cases |
| One machine, 180 s | `f930e8f` | 14,683 | Passed |
| One machine, groups of five, 180 s, seed 401802888 | `f930e8f` | 15,386 | **15 outcomes were late** |
| The same seed, with less else running | `f930e8f` | 15,087 | Passed |
| Separate machines, 840 s, seed 549956714 | `f930e8f` | 67,660 | **A replica would not start after a power loss** |
| One machine, 180 s | `dca5943` | 15,066 | Passed |
| One machine, groups of five, 180 s | `dca5943` | 15,300 | Passed |
| Separate machines, 850 s, seed 549956714 | `dca5943` | 70,235 | Passed, also when judged again by `9ee6a34` |
| One machine, 180 s | `5fcb3bd` | 14,842 | Passed |
| One machine, 180 s | `9ee6a34` | 15,459 | Passed |

### A slow leader

The late outcomes had one cause. A leader whose syncs took 900 ms kept the lead, so its ledger committed about once a second. A new event stream waited
1.8 s for its first byte, even at a sound follower, and the recorder leaves a replica after 1.2 s of silence. It went round all three, and heard nothing for 14 s.
Such a leader now [hands over](slow-disks.md).

We expected the separate machines to show this too, and they did not, although that run came before the fix. Their slowest disk, at 10 operations a second, was
milder than the rehearsal's: it raised the median write from 15 ms to between 0.7 and 1.2 s. The rehearsal was built only to debug the scripts.

### Two commands in one folder

The rig replaced replicas of two ledgers 0.8 s apart, from one folder. Both commands succeeded, but the second wrote `network.json` without the first's change.
`certificate renew` then put its new key in the retired replica's folder and gave the successor none, and `retire-authority` rightly refused. Two such commands
on the network of `up` showed it again at the first try. Since `cbc6b4e`, `replace` locks the folder, and three such pairs lost nothing.

### A period that had not begun

With all three of a custodian's clocks set back 15 s, it twice refused a statement from a few seconds before: "the period has not begun". The check held
every sound request to succeed or be told to try again. But a ledger's time is its log's, which stands still until a majority of clocks pass it again, so by
that time the refusal was true. Eleven statements from replicas whose clock alone was behind, by 20 to 600 s, were all served.

We changed the check. The first change allowed that refusal whenever a majority's clocks were struck. A review found it too wide, since it also covered clocks that
were ahead and periods of any age. Now the timeline records each clock's error, a majority must be behind, and the period may be no older than that error and the second to which a ledger knows its time.
For a while we allowed the ladder's skew too, and began periods 2 s ago instead of 1. A second review showed that this excused a refusal with no fault at all, so both were taken back.
It also asks for tomorrow's statement, which must be refused.

### One wrong clock

We had concluded from those eleven statements that one clock changed nothing. That was wrong, and the review showed it in the code: a replica whose clock was fast marked an open period
final. The recorder seldom asked for an open period, and a clock is wrong for only seconds. It now asks every replica, and a new check judges the mark.
With one clock of each ledger 120 s fast, `02eabb3` gave 133 wrong marks and 92 final statements that lacked movements. `2ac603f` fixed that.

The same runs found a second fault of the kind. A dry run judged deadlines by the replica's own clock, and refused sound rows as too near. `c4fa615` fixed it, and dry runs now go to
every replica. A clock that stays wrong for a whole run, with no other fault, found in 70 s what four runs on separate machines had missed.

### A settings file that was never synced

One replica was restarted from an old copy of its disk, which our script had put back without a sync. It caught up, and later led. Eight minutes on, every machine lost power,
and its `HOST.json` came back empty. It then refused to start, blaming the file's version, and its two peers waited for it for 761 s, until we deleted that file by hand.
Nothing acknowledged was lost, and the other 42 checks passed. But another fault had emptied a peer's disk meanwhile, so wiping this one too, the obvious remedy, would have left one disk of three.

We could have called it the script's fault and added a sync. An operator's `cp` does not sync either, so since `dca5943` a start syncs the data directory's files. The last run repeats this one's seed and
faults, with the copy still unsynced. In the run at `02eabb3` both such machines had been destroyed or replaced before their next power loss.

### Late outcomes on a crowded machine

With groups of five, 15 outcomes were booked or heard up to 14 s late, 14 of them in one episode. One ledger had no leader for 11 s and went through 30 terms, while one of its replicas was restarting.

| Shown | Not shown |
|---|---|
| Tests and a simulator campaign shared the machine, whose five-minute load average reached 62 | That the relays stalled. Nothing measured them then |
| The recorder, which starts stories by the clock, sent 12 calls in a second that should have had about 450 | That the restart had no part in the long election |
| Four other ledgers lost their leaders within 0.3 s of each other, two of them with no replica struck | |
| No replica logged a slow turn then, but that ledger had been committing one or two entries a second | |

All traffic between the 65 processes passes one Python process, so we think that it was starved, and made round trips of about a second. The rig now notes when it stalls.
The same seed then passed at a load average of about 40, and so did a fresh one at about 30, both with no stall. That fits the guess and does not prove it. Groups of five on separate machines, which have no relays, would be the fair test.

## Making the check sharper

| It could not see | Because | Now |
|---|---|---|
| A write that a revoked token got through | It sent only after the acknowledgement, when every replica already knew | Moves race the revocation, and the log's times say which came first. The planted bug showed in 2 of 82 |
| An account's name in a message | The neighbour drops the name, so it reaches no file | It reads each process's memory. The planted bug showed in 13 of 39 |
| One wrong clock moving the log's | Only its side effects were judged | Each outcome's date must lie between its request and its telling. The planted bug showed in 1,065 of 11,055 |
| An outcome that stays late after an outage | The outage excused it for good | It is due one descent after the outage |
| A late control undoing a later one | The recorder took care never to send one | It sends them on purpose |
| Rejoining while a peer is silent or rejoining | Groups of three wait for both peers | `--replicas 5` strikes two replicas of a group at once |
| A replaced machine that serves again | It stayed dead | It is started again with its disk and key, and must stay `probing` |

Ending TLS in the relays would show every byte of every message, where memory shows only recent ones. We did not build it, since the relays would have to follow
each change of certificate, and separate machines have no relays.

## Look-ups, legs to come and quick failovers

Eleven checks and two staged faults were added for the promises of 0.2.0.

| What we tried | What happened |
|---|---|
| Seven leaders paused in turn, on eight quiet cores | 265 to 373 ms each, and 2.2 s in all |
| The same on crowded cores, at load averages of 50 to 120 | 2.8, 3.2 and 3.5 s, and 7.8 s in groups of five, against the ladder's 3 s. We think that stalls had raised the followers' patience, as they are meant to. The limit stays |
| Demanding that no look-up as it stands ever fails as not fresh | The check was wrong: such a look-up needs its own ledger's majority, which stalled relays had taken away. It is now demanded while only the links are cut |
| Demanding that every late copy is refused | On starved cores one was overtaken by a control that asked for the same, and succeeded with no change, as the API says. The check now demands that in such a case |
| Mending every link at once | The relays stalled for 4 s, and were delivering every dial that had been given up during the cut. They now drop those |
| Cutting off a custodian, or first the buyers' bank, to leave trades with one leg | 0 to 3 cases in a run. Cutting the roots' link downwards gave 48, since the cash root goes on deciding |

The lost-secrets scenario failed at its first trial. It looked for a secret just after its hash, and messages no longer carry both. It now hashes every place in the log.

## What power loss shows

`acknowledge-before-sync` survived six power losses on whole ledgers, all three disks slowed beforehand. We guessed that the leader's synced disk had mended
the others. So we slowed only the followers, cut all three, and emptied the leader's disk. It survived five of those as well. Our next guess, which we did not test, is that
these machines finish a sync that has begun, so that the bug's window is only the moment before it.

The power losses do drop unsynced writes. With `fsync` made to do nothing, one of them left a ledger behind its neighbours, and it raised that alarm. We ended that run before it was judged.
