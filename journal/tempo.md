# Beats that follow the load

**Decision: one controller for each host sets its beats, its tick and its bookmarks, from how full its processors are and how long its commits take.**

## The problem

Fixed beats were wrong at both ends. At 5,000 trades a second `full` left half of a 32-core machine idle, while a trade waited about 290 ms, mostly for timers.
At its ceiling about 12 cores went to commits, packets and syncs that do not grow with the rate.

The bookmark also had a timing fault. Its timer was rounded to the host's beat, so it left just before that beat's entry, and covered only the one before.

## The design

`write.Tempo` turns one reading into a **stretch**: a quarter up to 55% busy, doubling with every 12 points, to at most 2. That is the curve that distant leaders [already followed](three-sites.md).

| What follows it | How |
|---|---|
| The beats of a shared loop | 10 ms for hubs and 40 for leaves, times the stretch |
| The tick | Above a stretch of 1, a loop that has just had packets sleeps for a tenth of a hub's beat |
| The bookmark | Once in each leaf's beat, when 85% of the host's entries have lately been let go |
| A distant leader's beat | As before |

The reading is the greater of two shares: that of the processors which the process may use, and that in which the loop's own thread ran or waited to. It used to be the whole machine's, which is wrong under `taskset` or a quota.

A leader with a host to itself and near followers keeps its fixed beat. Its machine is nearly always idle, so it would always hurry, and [2,001 such processes](waking-cold.md) must fit in 50 cores.

**Privacy.** A parent must not see local work in the bookmarks. So they leave their fixed 50 ms only while neighbours' messages keep the ledger to the beat, and their phase comes only from entries that held such messages. The parent then sees the same beat in its link.

**That was not enough, as a review found.** An institution that shared a loop with one fund also followed the load, and the load and the commits' times include moves, internal trades and large blocks.
A parent could read both from the beat, the tick and the bookmark's phase. In 0.5.0 only a distant leader's beat followed anything, and that was the machine's load, not its own thread's. The simulator's twin runs could not see it, since their load is drawn at random.

| Option | Verdict |
|---|---|
| List it among the promise's limits | Done first. It bought speed with privacy |
| Follow only the time spent on neighbours' messages | One entry holds both kinds of work, and a fund's messages are internal too |
| **Follow the load only on a packed loop:** eight or more ledgers that are not funds | Chosen. Any other paces as 0.5.0 did, with no tick, no slack and a bookmark every 50 ms |

A packed loop still shows the load of all its ledgers together, and so one ledger's if the rest are idle. The figures below were taken before this rule, and a loop of fewer than eight hubs no longer gains from them.

## What each part gains

86 ledgers by name at 1,000 a second, on four cores of a busy machine. The stretch was forced, and changed every 10 s within one run. The first round was cold, and is left out. Cores leave out the compilers.

| Stretch | Nodes' cores | p50, ms |
|---|---|---|
| 1, with the old bookmark | 2.06; 1.89 | 304; 291 |
| 1 | 2.13 | 284 |
| 0.5 | 2.56; 2.46 | 247; 326 |
| 0.3 | 2.66; 2.83 | 362; 306 |
| 2, with no tick | 1.61; 1.67 | 478; 487 |
| 2 | 1.56; 1.37 | 470; 457 |

Short beats filled those cores and then made the wait longer, which is why they must follow the load. A stretch of 3 was dropped on paper: by the slope above, its p99 would be near a second with no queue at all.

## On the whole machine

`full` by name at 5,000 a second, on 32 idle cores with 54 loops. The stretch was forced for 10 s at a time in one run, and each cell has two periods of 5 s.

| Stretch | p50, ms | Nodes' cores |
|---|---|---|
| 1, with the old bookmark | 288; 285 | 14; 13 |
| 1 | **243; 236** | 14; 13 |
| 0.5 | 272; 274 | 17; 16 |
| 0.3 | 324; 298 | 17; 17 |
| By the processors' load | 247; 266 | 17; 17 |

The bookmark gained 45 ms. **We had expected short beats to give 100 ms, and they made the wait longer, with half of the cores idle.** So that aim is missed.

A later run timed each stage of a commit. Its host took back a third of the cores, so only its last periods are near calm. Times are means in ms, from the proposal until the results leave.

| Stretch | A log's sync | Roots | Hubs | Institutions |
|---|---|---|---|---|
| 0.5 | 6.5 | 23 | 42 | 64 |
| 0.3, with syncs turned off for the trial | 0.1 | 4 | 13 | 29 |

Those two periods also differed in stolen time. But all the logs share one virtual disk with one queue, which then took 14,000 writes a second.
Alone, a sync of 8 KB takes 1.1 ms on such a disk, and 3.1 ms beside 31 others. Its file system has no journal, so nearly every sync also writes the file's times, and makes three requests in a row.
Fourteen commits of even 7 ms leave nothing for the beats. Each replica with a disk of its own would not have this limit.

**So a shared beat is now at least half of the host's usual commit,** apart from the distance to its followers. That covers a crowded disk and the collector's pauses, which the processors' load does not show. It was not timed on the whole machine.

## The other pacers

`SharedBeat` became `Tempo`, and `Pace` keeps only one ledger's own state. Three that were listed with them stay, since they answer other questions.
`WorkBudget` bounds the work in flight, `RequestBacklog` bounds a queue's memory, and `Deferral` batches a follower's applying.

## Searches on a full machine

We counted frames by kind on those four cores. In an overload, every answer is late. Leaders then asked who leads next door, probed every other path, and sent the spare everything at once.
On starved cores that was 2,000 to 7,000 of about 20,000 frames a second, so a backlog made a trade dearer.

A shared host now adds up to 150 ms of **slack** to those waits as its stretch goes from 1 to 2. A search for another path also waits as long as its host's own stalls have lately lasted. No election waits longer.

| Frames a second at 3,000 trades, in turns of 10 s | No slack | Slack |
|---|---|---|
| Asking who leads, and answering | 569; 331; 0; 1,227; 719; 1,008 | 236; 94; 487; 1,222; 188; 42 |
| Asking a follower again to confirm | 369; 258; 62; 468; 585; 451 | 232; 156; 296; 384; 315; 160 |

The machine's speed changed more between turns than the slack did, so its gain in processor time did not show. The longer wait for a search was not timed.
