# What the outside check found on separate machines

**Problem.** The [outside check](../docs/internals/outside-check.md) had run only on one machine, where a killed process keeps its page cache, every disk is fast and
there is one clock. So nothing outside the simulator had tried power loss, slow disks or skew. It had also missed two of six planted bugs.

## What the runs found

Every full run of 0.1.0 is here. A rehearsal plays the separate machines' faults on one machine: a preloaded library delays a process's syncs and shifts its clock,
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

We changed the check. The first change allowed that refusal whenever a majority's clocks were struck. That was too wide, since it also covered clocks that
were ahead and periods of any age. Now the timeline records each clock's error, a majority must be behind, and the period may be no older than that error and the second to which a ledger knows its time.
For a while we allowed the ladder's skew too, and began periods 2 s ago instead of 1. But this excused a refusal with no fault at all, so both were taken back.
It also asks for tomorrow's statement, which must be refused.

### One wrong clock

We had concluded from those eleven statements that one clock changed nothing. That was wrong, as reading the code showed: a replica whose clock was fast marked an open period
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
the others. So we slowed only the followers, cut all three, and emptied the leader's disk. It survived five of those as well. Our next guess was that
these machines finish a sync that has begun, so that the bug's window is only the moment before it.

That held up. A leader reads no reply until its own sync is done, so it always has what it committed, and its disk must go. The followers must lose power before their sync has begun.
A preloaded library now holds a sync back while a file exists. Two networks, of three two-core machines each, took 100 moves a second under the same faults at `c408b31`.
Each fault cut the power of all three machines, and emptied the leader's disk at six institutions.

| Before the power loss | Acknowledged moves lost, planted | Unplanted |
|---|---|---|
| All disks held to 20 operations a second for 4 s | 0 | 0 |
| The followers' syncs held back for 2 s | **5,** of 15,032 writes in the run. Three checks failed | 0, of 14,961 |

A first try also struck the roots, and sent issues. The planted cash root came back behind its neighbours and froze, and we ended that recording unjudged. The unplanted one kept all 24,813 writes.
Its checks of recovery and audit failed, since two of its three faults came after the load had ended, and its files were not scanned.

The power losses do drop unsynced writes. With `fsync` made to do nothing, one of them left a ledger behind its neighbours, and it raised that alarm. We ended that run before it was judged.

## 0.2.0 on separate machines

Both sizes of group ran side by side at `c408b31`, on 104 one-core machines in three sites, under the same faults. The sites were 20 ms apart from just after the first seven failovers.

| Run | Groups | Seed | Calls | Result |
|---|---|---|---|---|
| First, 570 s | Three | 694946651 | 237,756 | 52 of 54 passed: **three look-ups were refused,** and a marker was misread |
| | Five | 946380649 | 271,568 | 51 passed: **seven failovers took 3.44 and 3.12 s, two look-ups were refused,** and two markers were misread |
| Second, 240 s | Three | 342501279 | 129,770 | 48 passed and five had no case. 31 outcomes were dated ahead, rightly |
| | Five | 441252679 | 141,449 | The same, with 22 |

The first run paused the leaders in turn twice, and struck single replicas 33 times in groups of three and 61 in groups of five. It replaced one machine of each network at a new address and one at the same.
It slowed one site's disks, cut two sites off one way each, lost a site for 25 s, cut a site's power, and cut every link for 15 s. Replacing machines delayed its faults by two minutes, so the load ended as the cash root lost power,
and we called off the rest. The second run had those: `before-power-loss` at the cash root and at three ledgers together, a root paused and slowed, three ledgers' clocks 8 s ahead, and a power loss on every machine.

| Failure | What we found | Changed |
|---|---|---|
| Failovers in groups of five | 322 to 675 ms each, against 313 to 544 in groups of three. The busiest machines were at 78 to 97% of their core, which the act's own polling adds to. None of the 863 outcomes behind them was late | Nothing |
| Look-ups as they stand | All five were 429s, given about a second after fresh reads had begun to flow again. The API allows that. The timeline ended the cut late, so the check took the ledgers to be alone | The cut is now noted from inside. It passed [later](#the-last-run-of-020) |
| Markers | Each was the process's own with another last character, we think where a page of the log ended | Only a real ledger's marker counts in a file. Judged again, both passed |
| Dates | A log's time waits for real time after all its clocks were ahead. The manual says to count that in the fault, and the new act did not | `set-clock` counts it. With those 8 s added, both passed |
| An export with one bit changed verified | In both small networks [above](#what-power-loss-shows), at a bank with four postings. The verifier ignored the low bit of bytes 304, 305, 308 and 312, at the start of the first page. Busy ledgers' middle bytes never fall there | Nothing in the check |

## The last run of 0.2.0

One run of 600 s at `021fad74` had all the faults of both runs above, on the same layout, and each began under load. It was not repeated.

| Groups | Seed | Calls | Result |
|---|---|---|---|
| Three | 539175396 | 291,319 | 53 of 54 passed: **seven failovers took 3.37 s,** and 2.96 s in the other round |
| Five | 115227499 | 326,422 | 52 passed: **seven failovers took 3.28 s,** and 2.99 s in the other round. **Two replicas took 66 and 70 s to serve again** |

Single failovers took 328 to 605 ms in groups of three and 346 to 586 in groups of five, and 206 to 295 on one machine with cores to spare. So the miss is not peculiar to groups of five, as we had thought.

The slow replicas were `juniper-fund`'s. All five lost power, and the leader its disk. Four answered again within 7 to 19 s, and waited, as the rules demand, until the fifth greeted them at 29 s. The ledger served at 31 s.
That fifth and the empty one had not been seen to serve when every machine lost power, at 37 s. The same replica then took 22 s to start, where the quickest of its network took 3. Whether its log's replay or its machine was slow, we did not find out.

The look-ups as they stand and the audit's changed bit, which failed before, passed.
We also judged both records without the 8 s that `set-clock` adds to its fault. Only the check of dates changed, with 19 and 8 outcomes dated ahead.

Small batches are synced on the loop, so these networks hardly try the sync beside it. We therefore added two networks whose build syncs every batch there. All four had
`before-power-loss` twice, at six institutions.

| Build | Seeds | Acknowledged writes lost, with `acknowledge-before-sync` | Without |
|---|---|---|---|
| As shipped | 448370013, 266749933 | **3** of 22,885. Four checks failed | 0 of 23,363 |
| Every batch beside the loop | 975255729, 235621896 | **12** of 23,281. Three checks failed | 0 of 22,902 |

One machine's timeline had its heading twice, since two replicas had both found it empty, and the checker stopped there. We deleted that line and judged the record again.

## Runs of 0.5.0

The first runs on this release's code showed that three checks were wrong.

- **A ledger's name on its card.** A card that is printed with `--name` now gives that too, so every counterparty's disk held a name that was forbidden. The scan now tells a name within that alias from one elsewhere, and only the first is allowed, and only at a counterparty.
- **A statement of a span that was then lost.** A custodian gave a provisional statement 3 s before it lost its machines. Its rebuild dated those settlements at the span's end, as the manual says, so the last statement disagreed. Such a statement must now equal an unbroken stretch of the rebuilt postings, in all but their times and sequence numbers. If its period was already over when it was asked for, nothing shows where that stretch should end.
- **An acceptance that lost a race.** An allegement was listed as like none of the ledger's own, and a purchase of the same ISIN was taken before its acceptance came. The manual then calls for `allegement_mismatch`. That refusal now passes only if the record shows such an instruction between the listing and the answer.

| Commit | Run; load average | Result |
|---|---|---|
| `a45120b9` | Three, with power cuts and wrong clocks, at half the rate on six shared cores, seed 317361242; 50 to 70 | 65 of 79 passed. Two failures were those above. **The other twelve were of time:** 34 outcomes were heard late, 26 of 674 funded trades by name expired, the failovers took 7.9 s, and a new JVM took 45 s to answer. Six look-ups as they stood failed at an uncovered fund. The relays stalled 51 times. No trade had one leg, and no write was lost |
| `d21fd8e9` | Five, likewise at 30 stories a second and with the quick compiler alone, seed 879116797; 60 to 90 | 66 of 79 passed. One failure was the acceptance above. **The other twelve seem to be of time:** 172 outcomes were late, 32 of 296 funded trades by name expired, pairs were still unmatched at the cut-off, and the failovers took 3.9 s. 26 reads as they stood failed. The relays stalled 86 times. No trade had one leg, and no write was lost |
| `6d1ad6fa`, with the checks of `ff3a36af` | Three, with power cuts and wrong clocks, on 14 cores, seed 263216464 | **All 79 passed.** The failovers took 2.30 s |
| The same | Five, likewise and at the same time, on 18 cores, seed 92858112 | **All 79 passed.** The failovers took 2.07 s |

## Runs of 0.4.0

Each is a single run with keepers, at ordinary priority, on eight cores that builds and tests shared.

| Commit | Run | Result |
|---|---|---|
| `2f4281ab`, with the rig of `52623bfa` | Groups of three, 275 s, seed 123818697, at a load average of 30 to 65 | **All 54 checks passed,** with no stall. Keepers were struck four times. The failovers took 2.96 s of their 3, against 2.4 s in 0.3.0, and we have not shown whether the keeper is why |
| `33edee37` | Groups of five, seed 805771632, at about 120 | **The failovers took 8.3 s,** and the relays stalled 13 times. Its 78 JVMs starved each other and the work beside them, so we stopped it after about 100 s of load, and nothing else was judged |

### With trades by name, disasters and upgrades

The check grew from 54 checks to 81. Each run below had 24 cores that builds and tests shared, at ordinary priority, so lateness may be the machine's. All but the first had power cuts and wrong clocks.
In no run that was judged did a trade have one leg, or the main record lose an acknowledged instruction or move.

| Commit | Run; load average | Result |
|---|---|---|
| `5dfc8be4` | Five, the old 54 checks, seed 222295355; 50 to 97 | 52 passed. **The failovers took 3.62 s.** The checker wrongly took a replica for sound |
| `5dfc8be4` | Three, upgraded, at half the rate, seed 47759575; about 70 | 68 passed. **A rebuild booked out of link order.** 34 look-ups as they stand waited for a referee, one allegement was late, and the failovers took 3.36 s. The rest were the new rig's own mistakes |
| `eb73a78b` | Five, seed 480643149; about 65 | 65 passed, with some of those mistakes still in. **72 of 634 funded trades by name expired,** 71 of them with a common id. The failovers took 4.57 s |
| `9952fb63` | Three, upgraded, seed 256182431; 30 to 85 | 74 passed. **68 of 1,235 expired,** all with an id. The rebuild's order again, 14 reads as they stand, and our mistake about the pause. The failovers took 2.2 s |
| `12d1a3a5` | Five, seed 414136835; about 35 | **A wiped ledger froze,** since its referee was lost 4 s later. Stopped, and not judged |
| `1b91de6b` | Five, the same seed; 25 to 150 | 74 of 79 passed. **39 of 1,344 expired,** all with an id, though guesses now end sooner. Late allegements, the rebuild's order, and failovers of 3.61 s |
| `ca9d0462` | Three, upgraded, seed 256182431; 60 to 130 | 71 of 81 passed, and the rebuild's order is mended. **96 of 2,089 expired,** allegements were late, and the failovers took 5.09 s. Two fails with ids settled 90 s after the opening, and two pairs were still unmatched at the cut-off. 21 reads as they stand failed. A replica that was replaced before it was seen back from a cut took 75 s in all |

On six healthy ledgers, 5 of 20 trades with 10 s in hand also expired, if one side had an id and the amounts were a cent apart.

What we chose, and what we got wrong:

- **Pairing.** Trades by name have no ticket. Pairing them by their terms would assume what is to be checked, so those that settled are paired by the hash in the two statements.
- **Privacy.** A ledger knows its counterparties, which the old check forbade. Allowing their names would have blinded it, so each card bears a marker of its own.
- **Rebuilds.** An institution's loses acknowledged writes by design. Excusing that would have touched a dozen checks, so it has its own record. An agent's runs under all the old checks, which allow it only `frozen` and a forgotten credential.
- **A day's end.** The calendar's zone is whichever offset puts midnight in the run. Short trades then settled up to 107 s after the opening. That was the random pause, which is now off for those accounts.
- **Power.** A preloaded library notes what each write replaces, and the rig undoes those that no sync covered.
- **A sound replica.** One counted as sound from the moment at which its first good status was asked for. That reply took 1.9 s, and the replica caught up only meanwhile. It now counts from the first reply that shows it serving, a write's included. Outages are dated as before.
- **A wipe beside a rebuild.** Books from a keeper are proved only by the referee's tag, so that ledger must be rebuilt too. The run no longer wipes a neighbour of the ledger that it rebuilds, and so does not cover that case.

## Runs of 0.3.0

Each is a single run on one machine, whose 32 cores were shared with builds and tests.

| Commit | Run | Result |
|---|---|---|
| `b185d039` | Groups of three, 220 s, seed 123818697, at a load average of about 45 | 53 of 54 passed. **93 look-ups named a leg to come before it was overdue,** which [the check was wrong to forbid](loosened-checks.md#one-check-that-changed-since) |
| `1a347f44` | Groups of three, 275 s, the same seed, with the stricter checks, at about 40 | 53 passed. **Two replaced machines refused to start,** where the rig expected them to probe |
| `fa937ba6` | Groups of five, 275 s, seed 805771632, at 55 to 70 when it failed | 52 passed. **15 reads as they stand, and 4 look-ups of decided trades, got `not_fresh`.** The relays stalled for 13 s in all |
| `582e91e5` | Groups of five, the same seed, at 40 to 140 | 49 passed. **46 outcomes were late, 138 funded trades expired, 24 reads as they stand were refused, one of them of a decided trade, and the failovers took 3.9 s.** The relays stalled 82 times |
| `582e91e5` | The same at 50 to 100, with a process of relays for each ledger | 53 passed, with no stall. **The failovers took 5.2 s** |
| `6075923b` | Groups of three, seed 123818697, under `nice -n -10` at 30 to 110 | **All 54 checks passed.** The failovers took 2.4 s |
| `6075923b` | Groups of five, seed 805771632, likewise at 50 to 120 | 52 passed. **Three outcomes were booked up to 1 s late, and one read as it stands was refused.** The relays stalled 97 times or more |
| `eb1d72cd` | The same, with priority over the other work, at 40 to 70 | **All 54 checks passed,** with no stall. The failovers took 2.3 s |
| `eb1d72cd` | Groups of three with `--wrong-clocks`, seed 123818697, with that priority | **All 54 checks passed.** Clocks were stepped nine times, by 43 to 892 s and only once ahead: three times at a root, and four times at a whole ledger |

`replace` had left its news in the old machine's folder, which a lost machine would never get. The rig now brings back a copy from before the command.
Judged by the stricter checks, the first record also had a look-up that got no reply. A rolling restart had just ended that process, and the rig noted the time at which it saw the exit. It now notes the signal's.

In groups of five, all 15 reads were sent within half a second of the mending of every link. The relays then stalled eight times in 4 s, and one of the two ledgers had no leader for 2.5 s.
One Python process carried every packet of the 65 replicas. When the seed was run again, we sampled that process's `schedstat`. Through the three minutes in which the reads and trades failed it was never idle:
it ran for as little as 14% of the time, and waited for a core for the rest. So the rig was delaying every group's traffic at once. With a process for each ledger, the same build and seed had no stall, and those four checks passed.
No check changed. The abandoned dials now arrive sooner, since each process spaces only its own.

The stalls came back at `6075923b`. The late outcomes followed the cash root's brief pause, when for 5 s each process of relays ran for 1% or 2% of the time and waited for a core for over 80%. The read fell in such a spell after the cut of every link.
`nice` had done nothing, because Linux shares processors between sessions first. The whole run had one share, and so had each detached node of the tests beside it. The later runs had a session of their own, with its `/proc/self/autogroup` at -10.

## Runs of 0.2.0

Each is a single run, on one machine.

| Commit | Run | Result |
|---|---|---|
| `562e354` | Groups of five, on eight quiet cores: 130 s, 44,854 calls, seed 778579492 | **All 54 checks passed.** Seven failovers in turn took 2.4 s |
| `bed8a94` | Groups of three, on eight quiet cores: 140 s, 58,120 calls, seed 901256813 | 53 passed, and one had no case, for which the cut of every link has since been reordered. The failovers took 2.2 s |
| `b33f6a2` | Groups of five, on cores with a load average of about 100: 160 s, seed 680220860 | **Promise 2 failed:** 209 of 7,780 outcomes were late, and 190 of 2,405 funded trades expired. The failovers took 7.8 s, and the relays stalled for 110 s in all. The other promises held |
| `8884f110` | Groups of three, on eight cores of their own: 140 s, 60,066 calls, seed 444950344 | **All 54 checks passed.** The failovers took 2.2 s |
| `bf5b62ab` | Groups of three, on eight cores of their own: 92,792 calls, seed 743173705 | **All 54 checks passed.** The failovers took 1.8 s |
| `bf5b62ab` | Groups of five, likewise: 102,798 calls, seed 10734931 | **All 54 checks passed.** The failovers took 1.8 s |

## The last runs of 0.1.0

These are of 0.1.0, whose consensus and storage have since been replaced. At commit `dca5943`, its 43 checks passed on 43 separate machines, and on one machine with groups of three and of five.
They passed again on one machine at `9ee6a34`, after a change to the console and a stricter rule for refused statements.

| | Separate machines | One machine | One machine, groups of five |
|---|---|---|---|
| Hardware | A one-core virtual machine for each replica, three spares, and four cores for the recorder | 32 shared cores, at a load average of about 25 | The same, at about 30 |
| Command | `record --seconds 850`, seed 549956714 | `run`, seed 429200928 | `run --replicas 5`, seed 654205072 |
| Calls; those with no reply, or told to try again | 334,140; 72,286 | 59,431; 1,968 | 69,660; 3,733 |
| Settled, expired, cancelled. Many stories are meant to expire | 57,828; 11,881; 526 | 13,286; 1,684; 96 | 13,372; 1,786; 142 |

| Cases judged | Separate machines | One machine | Groups of five |
|---|---|---|---|
| 1. Trades and transfers | 70,235 | 15,066 | 15,300 |
| 2. Outcomes held to their deadline; to the end of an outage | 73,046; 64,149 | 7,996; 21,550 | 14,079; 15,938 |
| 2. Funded trades; hopeless deadlines | 25,451; 341 | 2,707; 87 | 4,857; 90 |
| 3. Acknowledged writes; recoveries | 142,553; 211 | 30,653; 58 | 31,188; 88 |
| 4. Bookings; reads; comparisons with a parent | 355,570; 29,613; 35,371 | 82,414; 6,834; 8,234 | 83,246; 6,998; 8,749 |
| 5. Fresh reads | 29,098 | 6,710 | 6,891 |
| 6. Processes' files and memory; replies | 39; 283,743 | 39; 58,562 | 65; 68,716 |
| Requests with several copies; late copies | 23,614; 832 | 4,033; 209 | 4,269; 192 |
| Holds; cancels; dates | 3,945; 2,453; 1,411 | 798; 504; 327 | 851; 538; 327 |
| Statements; audit exports | 4,602; 13 | 1,247; 13 | 1,636; 13 |
| Calls out of scope; with a revoked token | 3,541; 3,605 | 705; 727 | 709; 1,140 |
| Instructions during a drain; a suspension | 1,155; 618 | 135; 268 | 504; 163 |

On the separate machines, each ledger's clocks were also off by up to 0.45 s throughout, which excuses nothing. Three to five ledgers were struck at a time, and most
victims were first handed the lead. Every fault began under load, and each of these struck a root at least once:

| Fault | One replica (of which leaders) | A whole ledger |
|---|---|---|
| Power loss, which drops unsynced writes | 9 (8) | 7, and once all 39 machines together |
| Power loss while a follower's disk is slow | 2 (2) | |
| Power loss while both followers' disks are slow, and the leader's disk is then lost | | 4 |
| Disk emptied, and two power losses in the next 15 s | 2 (2) | |
| An old copy of the disk put back, and not synced | 2 (2) | |
| Machine destroyed, and [replaced](../docs/operate/replace-replica.md) with a new address and key | 3 (3) | |
| Machine destroyed, and another started at its address with an empty disk | 3 (3) | |
| Pause | 5 (5) | 3 |
| Partition, of up to 25 s | 3 (3) | 4 |
| One-way partition | 6 (6) | 6 |
| Disk held to 10 to 50 operations a second | 5 (5) | 6 |
| Disk filled for 15 s or more, which halted 8 of the 14 processes | 5 (4) | 3 |
| Clock ahead or behind: one by 20 s to an hour, a whole ledger's by 3 to 15 s | 8 (7) | 6 |

On one machine, groups of three had a replica struck 37 times and a whole ledger 5 times, with 21 operators' commands. Groups of five had 68, 4 and 15.

## Planted bugs

[Planted bugs](../docs/internals/simulator.md#planted-bugs) were also built into the product, for runs of 20 to 80 s.

| Planted bug | Commit | Result |
|---|---|---|
| `skip-sync`, `lock-while-held`, `settle-before-the-date`, `log-a-reference`, `honour-a-revoked-credential`, `leak-an-account-name` | `92ac1a1` | Planted together in groups of five, and each caught by its own check |
| `look-up-without-asking`; never naming a leg to come; heartbeats for one header; a follower's patience of 1.6 s | `562e354` | Planted together, and each caught by its own check. The slow failovers also made five outcomes late |
| `follow-the-leaders-clock` | Shortly before `e274a55` | Caught |
| `acknowledge-before-sync` | Shortly before `e274a55` | **Missed,** through 11 power losses on whole ledgers. Only the simulator catches it |

## The figures that 0.3.0 published

With keepers, groups of three passed all 54 checks at `2f4281ab`, on eight shared cores, and seven failovers took 2.96 s. Groups of five starved there, took 8.3 s, and were [not judged further](outside-check.md#runs-of-040).

The runs of 0.3.0 were on one 32-core machine that was busy with other work. The last two had priority over that work.

| | Groups of three | Groups of five | Three, with `--wrong-clocks` |
|---|---|---|---|
| Commit; seed | `6075923b`; 123818697 | `eb1d72cd`; 805771632 | `eb1d72cd`; 123818697 |
| Checks passed, of 54 | 54 | 54 | 54 |
| Trades and transfers; with one leg | 26,513; 0 | 26,461; 0 | 25,365; 0 |
| Outcomes held to their deadline; late | 36,473; 0 | 32,284; 0 | 37,256; 0 |
| Acknowledged writes; lost | 49,868; 0 | 50,121; 0 | 48,139; 0 |
| Seven failovers in turn, of the 3 s allowed | 2.39 s | 2.31 s | 2.20 s |

Without that priority, groups of five passed **49, 53 and 52**, at load averages of up to 140. Failovers were slow, and where the relays stalled, outcomes were late and reads were refused. No trade had one leg, and no write was lost.

0.3.0 has not been run on separate machines. The figures below are of 0.2.0, whose checks excused any outage.

At `021fad74`, each replica had a one-core virtual machine, in three sites 20 ms apart, for 600 s of load under every fault above that separate machines allow.
On one machine, each run of `bf5b62ab`, which has the same code, had eight cores. Each column is one run. Two fixes to recovery came later. With them (`e543b1ef`), only groups of three on one machine have been checked, and passed all 54.

| | Separate, groups of three | Separate, groups of five | One machine, three | One machine, five |
|---|---|---|---|---|
| Checks passed, of 54 | **53** | **52** | 54 | 54 |
| Trades and transfers; with one leg | 56,054; 0 | 56,928; 0 | 20,617; 0 | 21,293; 0 |
| Outcomes held to their deadline; late | 62,273; 0 | 63,201; 0 | 10,808; 0 | 18,629; 0 |
| Of those, while a site was lost and returned | 9,441 | 10,285 | | |
| Acknowledged writes; lost | 105,284; 0 | 106,929; 0 | 38,927; 0 | 39,994; 0 |
| Fresh reads of balances and look-ups; stale | 43,863; 0 | 43,449; 0 | 16,693; 0 | 16,286; 0 |
| Seven failovers in turn, of the 3 s allowed: with no delay between sites, and with it | **3.37** and 2.96 s | 2.99 and **3.28 s** | 1.84 s | 1.81 s |

Two checks failed on separate machines:

- **Failovers in turn** outlasted their allowance in one round of two, in both sizes of group. None of the 1,871 outcomes behind them was late.
- **Two replicas of one group of five took 66 and 70 s to serve again,** against a minute. The group lost power twice in 40 s, and each time waited over 20 s for one of the two to start.

On hosts that are starved of processor time, [promise 2](../docs/start/promises.md#2-by-the-deadline) fails: at a load average of about 100, 209 of 7,780 outcomes were late at `b33f6a2`. The other promises held.

It has caught each [planted bug](../docs/internals/simulator.md#planted-bugs) that was built into the product. `acknowledge-before-sync` needs `before-power-loss`, which struck four more networks twice:

| Acknowledged writes lost | With the bug | Without |
|---|---|---|
| As shipped | 3 of 22,885 | 0 of 23,363 |
| Built to sync every batch beside the loop | 12 of 23,281 | 0 of 22,902 |

The [journal](outside-check.md) has every run.

## The features of 0.6.0

**Problem.** The check knew nothing of parts, reallocation, ISO 20022, changes or `leave`. And its rule that work must fall on both sides of a dividend's record time had been loosened to "one record time of three".

**The features have a run of their own.** Putting them into the main run would have tried them across rebuilds too. But every check of matching, cancels and fails there takes a trade to settle whole or not at all, and would have needed an exception. The new run strikes only minorities, so it has no excuses, and it reuses the checks of the six promises.

**The record times.** A depository that loses every disk stops all trades, so no run can have both that at a record time and trades just after it. Moving the wipe would have dropped the more dangerous case. So there is now a fourth action, whose record time the depository must miss, and another ledger is wiped at the third. The first three have the whole rule again, and every run has both wipes where it had one.

The trials had six shared cores, at load averages of 50 to 90. All but the last were of `42a6e637`.

| Trial | Result |
|---|---|
| `dividends`, seed 285982877 | Passed. The replay needed no change for the new vouchers |
| `features`, 15 s at 7 a second, seed 941585918 | The recorder's sese.023 lacked aliases and a date, and it asked the wrong endpoint for sese.025. One trade settled three parts of four: it was funded 20 s before its deadline, and its first part took 10.5 s, across a partition of the seller's leader. The manual promises 15 s for one trade, and no time for several parts in turn. So these stories now have 10 s more, and the demand stays |
| The same, seed 534309296 | **Most parts gave no change.** A buyer heard of five parts only at the trade's end, 27 s after the first was paid. `266c4866` mended that. The scan also found each of the two ledgers of `leave` named at the other, in its transit account. They are one firm's, so the check allows just that |
| The same for 18 s, with buyers in parts, seed 734024844 | The same bug. Requests took 2 to 3 s and a part 4 s, and **one trade by name expired unmatched with 16.8 s in hand,** as did a covered part. We put both down to the crowded cores, and did not prove it. Two failures were the check's own: it took the books between two parts for a torn read, and looked up an instruction that had been refused. Three checks had no case |
| The same for 22 s at 6 a second, at `266c4866`, seed 398068187 | Passed. It is the sample of the unit tests |

## Runs of 0.6.0

All are of `11ecd645`, on 16 cores of a 32-core machine whose other cores were busy. Steal is the whole machine's, as the mean and the worst five seconds.

| Run | Seed | Steal | Trades and transfers | Result |
|---|---|---|---|---|
| `run` | 86729390 | 0%; 1% | 32,634 | Passed 83. Seven failovers took 2.41 s |
| `run --replicas 5` | 201499130 | 0%; 1% | 32,312 | **Failed 2 of 83.** It was not run again, since nothing was mended |
| `features`, on 8 cores | 89982306 | 4%; 16% | 907 | **Failed 2 of 44:** a paused replica never came back |
| `dividends`, on the other 8 | 709548960 | 0%; 0% | 910 | **Failed 1 of 10:** the depository was wiped 6 s after its record time, not before |
| `features --replicas 5` | 596415963 | 4%; 9% | 976 | Passed 44 |
| `dividends --replicas 5`, with the rig mended | 464179168 | 2%; 4% | 775 | Passed 10 |
| `features`, started from a shell that stayed, beside that run | 89982306 | 2%; 4% | 707 | Passed 44 |

After the last fixes, `dividends` ran again with three and seed 709548960, at `c2705f800` and with the rig mended. It passed all 10.

### Groups of five

Both failures came 17 to 35 s into the load, when about 100 threads were waiting for the machine's cores and it was 7% idle.

**Seven failovers took 3.19 s,** of the 3 s allowed. Each took 383 to 574 ms, against 299 to 410 ms with three. The three that we read in the logs took one term each. We put it down to the cores, as in earlier releases, and have not shown that: it needs a run with more of them.

**One allegement came after 16.1 s,** of the 15 s allowed. It was a sale with a common id from the deepest ledger, instructed 3 s before those failovers. The trade then settled.

| Time to the allegement, around the failovers | Groups of three | Groups of five |
|---|---|---|
| With a common id, most of those that waited to be compared | 5.5 to 8 s | 5.5 to 9 s |
| The worst with a common id | 12.0 s | 16.1 s |
| The worst with none | 3.6 s | 6.6 s |

So it was no lost message. The wait before a ledger compares the terms of a trade with a common id seems to grow with its route's lag, as in [an open bug](bugs/near-miss-expires-in-lag.md). The manual gave only "five or six seconds", and now has these figures.

### Two failures of the rig

The paused replica ended 0.9 s into its pause, and logged nothing. We suspected the product, and then a stale process id in another test. But the shell that had started the run in the background exited in that second. The same thing done to two `sleep` processes ends the paused one with SIGHUP, and spares the other. The rig now prints the exit status of any process that it finds ended.

The depository's wipe waited for a replica that had been killed 11 s before the record time, and took 14 s to return. The rig now holds that ledger from 25 s before, where it was 10 s, so its leader is struck less often.
