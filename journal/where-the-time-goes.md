# Where the time goes

**The question.** The last run on separate machines stopped near 90,000 trades a second with 143 of 510 cores busy, and nobody recorded which thread or link was full.
One machine is full at 30,000, so it cannot say. What holds the full network between 90,000 and 200,000 a second, and what makes the wait long after a site is lost?

**The machines.** The target allows 512 cores, and after a site is lost two thirds of them must carry everything. So fewer would not answer the question.

## Method

The network ran as 2,001 replicas and 667 keepers on 128 virtual machines of 4 cores: 44 in north, 44 in south, and 40 in a site 20 ms away. Eight more machines drove it.
Their traffic goes through tunnels that use their own cores, and other tenants steal some of their time. So they are slower and less even than real servers.

Each machine read its kernel's counters every 2 s: for itself, and for each thread the time that it ran and the time that it was ready but had no core. Waits come from `bench`'s `outcomes.csv`. Each figure is from one run.

## At `eecf645c9`

`full-stairs --rate 80000 --seconds 100` climbed from 15,000 to 145,000 a second. Every check held, and it levelled off at **85,000**. Then `full-spikes --rate 60000 --seconds 120` had north cut off for 42 s. That run **failed**: 142 parties were told up to 5 s late, 911 accepted trades expired, and 480,000 sides were refused. Nothing was lost or half done.

| | Measured | The limit | How the limit was counted |
|---|---|---|---|
| 8 million trades | 6.5 million in 110 s. The rest were refused or could not settle | 10 s for the cores; 59 s for one root's loop | 640 µs a trade, which is the slope of the nodes' cores against the rate, over 512 cores; 7.3 µs a trade at the cash root |
| The highest rate | 85,000 a second | 85,000 for the roots' links; 137,000 for the cash root's loop; 800,000 for the cores | Its leader sent 865 Mbit/s, about all that a tunnel carries, and its loop ran 62% of the time |
| The typical trade, calm | 560 to 660 ms at 15,000 to 60,000 a second | About 70 ms | 16 commits in a row, each a round trip of 2 ms with a sync, and a hop of 1 ms to the next |
| The slowest 1%, calm | 1.3 to 3.3 s | About 110 ms | The same with 25 commits |
| The typical trade, without north | 1.3 to 2.3 s | About 360 ms | 16 commits of 20 ms, and the hops |
| The slowest 1%, without north | 12 s, and some never | About 560 ms | The same with 25 commits |

A phase here is one second's trades. A ledger has finished it when it has told its last outcome, and times run from the end of that second.

| Phase | Half of the ledgers | 90% | The last | The long tail | Why the last were last |
|---|---|---|---|---|---|
| Starting the processes (by machine) | 28 s | 33 s | 38 s | 5 s | More processes |
| 29,000 a second | 0.6 s | 0.8 s | 2.1 s | 1.3 s | Waiting for one bank, `bank-020` |
| 52,000 a second | 0.7 s | 1.2 s | 2.0 s | 0.8 s | Waiting for the largest institution |
| A spike to 104,000 | 1.0 s | 1.2 s | 1.9 s | 0.7 s | The same |
| 116,000 a second offered | 5.8 s | 6.6 s | 7.4 s | 0.8 s | Everybody waits for the roots |
| 2 s after the cut | 8.7 s | 11.5 s | 19.0 s | 7.5 s | Full machines, and refused sides that tried again |
| 20 s after the cut | 5.8 s | 13.3 s | 17.4 s | 4.1 s | The same |

| Share of the 512 cores' time, % | 15,000 to 29,000 a second | 60,000 | 85,000, at the ceiling | 60,000 without north |
|---|---|---|---|---|
| Computing | 23 | 24 | 32 | 26 |
| In the kernel, for packets and syncs | 18 | 18 | 21 | 17 |
| Of those two, in the tunnels | 6 | 6 | 7 | 6 |
| Waiting for a disk | 2 | 2 | 2 | 1 |
| Stolen by other tenants | 9 | 9 | 10 | 7 |
| Idle | 49 | 47 | 36 | 49, with north's |
| Replicas' threads: cores that ran; cores' worth that waited for one | 96; 98 | 115; 126 | 147; 206 | 126; 263 |
| A machine sent, Mbit/s: the mean; the most | 17; 219 | 44; 598 | 62; 865 | 34; 509 |

**Half of the cores were idle, yet threads waited for a core as long as they ran.** So the machines mostly waited, and the fault lay in how the work was spread.

- **Leaders moved in herds.** A near machine led either no ledger or about 16, since all its processes reacted to the same reading at once. Two to six leaders changed each second with no fault, and the roots' changed nine times.
- **The tail was one ledger on a crowded machine.** At 60,000 a second, about nine in ten of the trades that took over 1 s were the largest institution's. Its loop ran for 0.40 of the time, and waited for 0.49.
- **The return was worse than the cut.** 529 replicas took copies at once, and the nodes went from 145 cores to 260.
- **Most of the cost does not grow with the rate.** The nodes took 118 cores at 15,000 a second, and 172 at 85,000.

## One machine

The same build ran `full` by name at 30,000 a second on 32 cores, with a profiler on from 12 s to 32 s. It held 28,000 for twenty seconds with a p99 of 1.7 to 5 s, and then fell to about 19,000. Seven cores were idle, while the loops ran for 17.4 and waited for 5.4.

| Share of the nodes' samples, % | |
|---|---|
| Applying | 39 |
| The rest of the loops: consensus, links, sockets and HTTP | 40 |
| Logs, snapshots and keepers | 13 |
| Collectors and compilers | 8 |

## A slice, for the calm wait

**The question.** Of a calm wait of 600 ms, how much is beats, how much is commits, and how much is waiting for a core? Would shorter beats or the optimising compiler at institutions shorten it?
On one machine the processes share caches and have no tunnels, and earlier guesses from there [were wrong](waking-cold.md#spending-the-wait). `eighth` on 23 machines loads each about as the full network does.

We ran it at 12,500 a second, on `11e849c82` with [a trace and knobs](../experiments/knobs-on-sites). The settings took turns every 15 s. Its routes are deeper than `full`'s, and its near machines were 75% busy.

| Mean at a leader, ms | Waiting for its entry | From proposing to letting go | The same without north | The round trip that this needs |
|---|---|---|---|---|
| A root, alone on its machine | 1 | 7 to 12 | 27 | 2; 20 |
| A custodian or a bank | 12 | 13 to 18 | 57 | The same |
| An institution | 53, and 47 more for its bookmark before it tells a client | 28 to 34 | 72, and 100 for the bookmark | The same |

A trade passes an institution three times, a root four times and a hub about eight. So of 500 ms, about 300 is beats and bookmarks, 30 is the network and the disks, and **170 is waiting for a core or for applying**. Without north, that last part is about 500.

| Tried, each alone | p50; p99, ms | Verdict |
|---|---|---|
| As shipped | 600; 1,030 and 490; 720 | |
| Beats of 3 and 8 ms at roots and hubs | 610; 1,110 and 530; 800 | No gain. Commits grew by as much as the beats shrank |
| A hold of 25 ms at institutions | 1,820; 7,600 and 640; 1,210 | Worse |
| Both, and a bookmark every 25 ms | 1,500; 4,940 and 860; 2,340 | Worse |
| All beats a fifth as long | 1,010; 2,310 and 860; 3,710 | Worse |
| Timers may wait 100 ms for an entry of work | 710; 1,390 and 610; 1,840 | It saves a root a sixth of its entries, and no wait |
| The optimising compiler in every process | 560; 780 after five minutes. Before that, up to 3,085; 13,463 | The loops then took 15 to 17 cores in place of 23. But the compilers still took 2.7 after ten minutes, and the first two minutes refused work |
| With that, institutions at a lower priority | 520 to 570, against 560 to 590 | Within the noise |
| With that, time slices of 0.3 ms for hubs and keepers | 540 to 590 | No gain |

**A wrong guess.** We took the idle quarter of each machine for room, and expected shorter beats to use it. But twenty processes on four virtual cores queue long before the machine is full, and every entry wakes four of them with cold caches.
So on such machines the wait can only fall with the cost of an entry. Compiled code that is kept from one start to the next would give a third of it, and JDK 25 has none.

## At `58c030431`

**The question.** Leaders now stay where they are, a root sends its log once, and the busiest loops hand work to other threads. Where is the ceiling now, and is anybody still told late when north is cut off at 60,000 a second?

The machines were new ones: 43 in each near site and 42 in the far one. Some had older processors. The changes were not run one by one here; their own pages have those figures.

`full-stairs --rate 90000` held **114,000 a second** for ten seconds with a p99 of 2.5 s. Offered 131,000 or more, it settled only 85,000 to 100,000, and refused the rest. No accepted trade expired.
With spikes at 60,000 a second and north cut off for 42 s, **every check held and nobody was late**. But 371 accepted trades expired, 440,000 sides were refused, and only 96% of the ideal count settled.

| | `eecf645c9` | `58c030431` | The limit, counted as above |
|---|---|---|---|
| The highest rate | 85,000 | 114,000 | 170,000 for the cash root's loop, which ran 0.66 of the time there |
| Calm at 60,000 with spikes: p50; p99 in each ten seconds | 610 to 730; 1,450 to 3,290 ms | 530 to 560; 890 to 950 ms | 70; 110 |
| Without north, the first 20 s: p50 | 2.3 to 3.7 s | 4.2 to 6.3 s | 0.36 s |
| Then: p50; p99 | 1.4 to 1.7 s; never | 1.5 s; never | 0.36; 0.56 s |
| The p99 is near 1 s again, after the return | Not within 45 s | After 45 s | |
| A root's leader sends, bytes a trade | 1,200 | 550 to 680 | |

| Phase | Half of the ledgers | 90% | The last | The long tail | Why the last were last |
|---|---|---|---|---|---|
| Starting the processes (by machine) | 30 s | 38 s | 42 s | 4 s | Not traced |
| 52,000 a second | 0.55 s | 0.68 s | 1.0 s | 0.4 s | The deepest routes |
| A spike to 104,000 | 0.8 s | 1.0 s | 1.6 s | 0.5 s | The same |
| 114,000 a second | 1.5 s | 1.8 s | 2.3 s | 0.5 s | The deepest routes, and the second institution on a shared machine |
| 2 s after the cut | 6.1 s | 7.6 s | 10.1 s | 2.5 s | The backlog of the elections |
| 20 s after the cut | 8.9 s | 12.6 s | 19.1 s | 6.5 s | Refused sides that tried again, and hubs that held work back |

| Share of the 512 cores' time, % | 60,000 | 114,000 | 60,000 without north |
|---|---|---|---|
| Computing | 29 | 42 | 29 |
| In the kernel | 22 | 25 | 19 |
| Of those two, in the tunnels | 8 | 9 | 7 |
| Waiting for a disk; stolen | 2; 4 | 2; 5 | 1; 5 |
| Idle | 42 | 27 | 46, of which north is 33 |
| Replicas' threads: cores that ran; that waited | 134; 153 | 187; 320 | 131; 329 |

**The machines are now busy, so each must have less to do.** Without north the other two sites were about 80% full. Hubs also held work in their queues for 0.8 to 3.8 s while their loops had room, which made the elections' backlog last 25 s.

## At `2754d6d7a`

**The question.** There is now one admission controller, a hub's budget grows while its loop is idle, and a lost site's leaves are shared out at once. Does the network carry the target's 100,000 a second with its spikes while calm, and does a lost site still make accepted trades expire at 60,000?

The machines were new again, and lost more to other tenants: 9% on average, and up to 56%.

**`full-spikes --rate 100000 --seconds 120` settled 100.00% of the ideal count, with every check held.** Its p50 was 684 ms and its p99 1,641, so it misses 1 s. 389 sides were refused, all in the first 20 s, and no accepted trade expired.

**The run at 60,000 with north cut off for 42 s failed:** 231 parties were told up to 5.7 s late. 32 accepted trades expired, 439,000 sides were refused, and 96% of the ideal count settled. Nothing was lost or half done.

The first run settled 95,060 a second, and the p99 of each ten seconds was 1,121 to 1,948 ms. Funding its 10.5 million holdings took 68 s, and the warm-up 81 s. The second followed on the same network, and settled 54,850 a second for 150 s.

| The second run, in spans of 10 s | p50, s | p99, s |
|---|---|---|
| The first | 0.6 | 1.2 |
| The next two, with the depository's leader robbed | 1.2 to 2.3 | Over 1% were refused |
| The cut | 1.2 to 1.8 | 4.6 at best |
| 20 s as north returns | 1.1 to 1.5 | Over 1% were refused |
| The last 60 s | 0.9, falling to 0.5 | 1.9, falling to 1.1 |

| | `58c030431` | `2754d6d7a` | The limit |
|---|---|---|---|
| 12 million trades with spikes to 182,000 | Not run | 121 s; p50 684 ms; p99 1,641 | 120 s; 70; 110 |
| The cash root's loop, µs a trade | 5.8 | 4.2 | |
| The depository's loop | 4.9 | 7.7 at its leader, and 3.8 at the far follower | |
| Without north, the first 20 s: p50 | 4.2 to 6.3 s | 1.8 s | 0.36 s |
| Then: p50; p99 | 1.5 s; never | 1.2 to 1.7 s; 4.6 s at best | 0.36; 0.56 s |

| Phase | Half of the ledgers | 90% | The last | The long tail | Why the last were last |
|---|---|---|---|---|---|
| 91,000 a second | 0.7 s | 0.9 s | 1.3 s | 0.4 s | Small ledgers; not traced |
| A spike to 182,000 | 1.1 s | 1.2 s | 1.9 s | 0.7 s | The deepest routes |
| 2 s after the cut | 7.1 s | 10.2 s | 17.9 s | 7.7 s | A backlog from before the cut, and robbed machines |
| 20 s after the cut | 5.6 s | 6.8 s | 9.2 s | 2.5 s | Refused sides that tried again |

| Share of the 512 cores' time, % | 100,000 with spikes | 60,000 without north |
|---|---|---|
| Computing; in the kernel | 31; 20 | 25; 16 |
| Of those two, in the tunnels | 7 | 6 |
| Waiting for a disk; stolen | 2; 9 | 1; 10 |
| Idle | 38 | 48, of which north is 33 |
| Replicas' threads: cores that ran; that waited | 149; 176 | 117; 259 |

- **A robbed root stalled everybody for 15 s before the cut.** The depository's leader lost 56% of its machine, held work for up to 4.5 s, and was slow to give up its lead. Staying put, which cured the herds, costs this.
- **The late parties that were printed were on one robbed machine.** It was full, lost 30 to 48% to other tenants, and had just won both ledgers' elections. Their turns took up to 1.2 s. Small leaves run at a lower priority, which may have starved them further, and gained nothing that we could measure.
- The depository's leader took twice its follower's time on a machine with little stolen. We have not traced that.

## Larger machines, at `b206a44f4`

**The question.** Threads wait for a core although a third of the cores are idle. Do 64 machines of 8 cores, which pool them better, shorten that wait? And up to what rate does the p99 stay within 1 s while a site is away?
One machine has neither the tunnels nor the distance, and a slice has deeper routes and no busy root.

**They were worse.** Other tenants took 19% of these machines on average, and up to 69%, against 4 to 10% of the smaller ones. So the run does not show what pooling alone would gain.

`full-spikes --rate 100000 --seconds 60` settled 95% of the ideal count with a p50 of 1,089 ms. Then `full-stairs --rate 40000 --seconds 150` ran with north cut off from its 13th second. Every check held in both, and nobody was late.

| Offered without north, a second | 14,500 | 29,000 | 44,000 | 58,000 | 73,000 |
|---|---|---|---|---|---|
| p50, ms | 1,930 | 1,990 | 1,820 | 1,690 | 1,740 |
| The replicas' cores | 120 | 126 | 134 | 139 | 143 |

- **The wait did not depend on the rate.** The fixed cost alone filled the two sites that were left. So no lower rate would meet the limit of 1 s on such machines.
- **The wait for a core followed the theft.** Where under 5% was stolen, threads waited half as long as they ran. At 20% they waited twice as long, and at 50% six times.
- **418,000 sides were refused for nothing,** from the lowest rate on, and only 93% of the ideal count settled. The door took a standing lag for a queue. [That is mended](one-controller.md).
- A wrong guess: that all of a machine's processes beat in one phase. Each counts from its own start.

## The target's run

**The question.** The door no longer refuses for a standing lag, and a starved leader hands over. What does the target's whole run give: ten minutes at 100,000 a second with spikes, and north cut off for two of them? Do memory, disks or the wait drift over 60 million trades?

A first attempt, at `42a6e637b`, ended after 15 s of replay because our own script was stopped. It gave no result.
The run was then made once, at `266c48667`, with a fresh seed and a new network on 128 machines of 4 cores. Other tenants took 12% of them on average, and 55% of the worst. North was cut off from 239 s to 359 s.

**`full-spikes --rate 100000 --seconds 600` failed:** 75 parties were told up to 1,019 ms late. 143 accepted trades [expired](bugs/lost-site-expires.md), 7.5 million sides were refused, and 89.79% of the ideal count settled, at 86,003 a second. Nothing was lost or half done.

These figures come from `timeline.csv`, in spans of 5 s. We did not work out when each ledger finished a phase.

| | The first 240 s | Without north | 50 s of return | The last 190 s | The limit |
|---|---|---|---|---|---|
| Settled a second | 94,900 | 63,900 | 55,900 | 96,800 | 96,000 could settle, on average |
| The slowest span | 63,100, the first | 27,800 | 25,800 | 83,100 | |
| p50: the median span; the best | 0.97; 0.75 s | 3.3; 2.1 s | 4.2; 1.9 s | 0.93; 0.68 s | 0.07 s; without north 0.36 |
| p99: the median span; the best | 3.1; 1.4 s | Never | Never | 1.7; 1.1 s | 0.11 s; without north 0.56 |
| Trades refused | 165,000 | 3,933,000 | 1,997,000 | 7,800 | |
| Led from north; south; far, near the end of that part, by the logs | 277; 328; 62 | 0; 406; 260 | 178; 334; 155 | 305; 316; 46 | |

| Share of the 512 cores' time, % | The first 240 s | Without north | The return | The last 190 s |
|---|---|---|---|---|
| Computing; in the kernel | 34; 21 | 28; 16 | 37; 21 | 34; 20 |
| Of those two, in the tunnels | 7 | 6 | 8 | 7 |
| Waiting for a disk; stolen | 2; 13 | 1; 9 | 2; 14 | 2; 11 |
| Idle | 30 | 46, of which north is 31 | 26 | 33 |
| Idle in south; in the far site, of its own time | 22; 42 | 19; 26 | 17; 28 | 25; 44 |
| Replicas' threads: cores that ran; that waited | 168; 255 | 135; 285 | 173; 306 | 166; 205 |

**The calm parts were slower than at `2754d6d7a`,** whose p50 was 684 ms with 389 sides refused. More was stolen here, and the workload had 36 million holdings against 10.5. So the runs cannot say whether the build is slower.
Three quarters of the refusals before the cut came between 135 s and 195 s, and we have not traced them. The roots were not the limit when calm: each leader's loop ran 0.41 to 0.43 of the time, or about 4.4 µs a trade.

### The late parties

**Traced.** All 75 were refunds, told near 300 s at four institutions: 171, 399, 597 and 290. So they came a minute after the cut, and not from its elections.

All four were led from one machine in the far site, which led eleven ledgers. From 291 s to 301 s it lost 54 to 83% of its time, where it had lost 1% shortly before. Its syncs took up to 0.97 s, and its replicas' threads waited 5 to 14 times as long as they ran.

| Institution | Late parties | Its keeper | Stolen from its only follower | It gave up the lead at |
|---|---|---|---|---|
| 171 | 25 | On another robbed machine. It was given up from 288 s to 293 s | 20 to 31% | 297.9 s |
| 399 | 21 | In north, and given up at 240 s | 30 to 43% | 297.7 s |
| 597 | 15 | In north, and given up at 240 s | 1 to 3% | 298.7 s |
| 290 | 14 | Well | 1 to 3% | 298.6 s, but it won again itself |

So the keepers were not the common cause. **These leaders stayed for about 7 s, where [the rule](starved-leaders.md) aims at one or two.** Two of them had a follower on a sound machine, about 80% busy. Two other leaders on the robbed machine did leave after 2 s.

**A guess.** Their long turns were mostly syncs. A loop that waits for a sync neither runs nor waits for a core, so it may not have counted as starved. The logs give no reason for staying.

### The three dips

We suspected the new rule for starved leaders, since the roots' leaders moved between south and the far site six times in the cut. **That guess was wrong. Each dip came with a root's heap growing inside a collector's pause.**

| The dip | Its slowest span | The replica that stopped | Memory taken | Its machine in the kernel, at most | The roots' leaders |
|---|---|---|---|---|---|
| 285 to 300 s | 40,400 a second | The depository's only follower, with two turns of 1.6 s | 5.5 GB | 74% | Neither moved |
| 310 to 325 s | 27,800 | The depository's leader, whose loop hardly ran from 315 s to 320 s | 3.9 GB | 97% | The cash root's went to the far site at 314 s |
| 370 to 390 s | 25,800 | The cash root's leader, with a turn of 4.1 s | 4.1 GB | 80% | It was deposed in that turn |
| | | The depository's new leader, with a turn of 2.2 s | 3.1 GB | 89% | It was deposed, and led again 2 s later |

**Traced.** In each case the collector's threads took most of the machine, mostly in the kernel, while its free memory fell. No root's machine took half a gigabyte between two readings before the first dip. The cash root's deposed leader took 3.6 GB more by 407 s.
Without north, a commit needs both replicas that are left, so a pause at either stops every trade. The spans of the other moves between south and the far site, after the first elections, settled 65,600 to 78,500 a second.

**Inferred.** These processes start with 3 GB of a 12 GB heap, and have `-XX:GCTimeRatio=49` and `-XX:+AlwaysPreTouch`. So G1 answers time in pauses with more heap, and touches all of it before it goes on. We kept no collector's log.
[The same fault](long-pauses-and-fair-lines.md) was mended for networks on one machine with `-XX:GCTimeRatio=1`. Neither that nor a heap of fixed size had been tried here. Hubs now have [a fixed heap](bugs/root-stops-while-its-heap-grows.md).

**Guesses.** The starved-leader rule probably made the moves to the far site, since no other rule about load sends a root there. It may have deepened the second dip, which began before the pause. In the third, it probably sent the cash root there at 378 s, from a machine that was losing half its time. That lead came home only at 461 s.
A smaller dip, to 47,400 at 335 s, had no such pause. The depository's only follower was losing 43% then.

### Elections with no fault

`bench` counted up to 26 elections in 5 s with no fault, and about ten on average. We matched each new leader in 395 calm seconds with its machine's counters and its predecessor's, over the 6 s before.

| Changes of leader | 10 to 235 s | 430 to 600 s |
|---|---|---|
| All; those that the same replica won | 458; 2 | 335; 5 |
| At institutions and funds; custodians and banks; roots | 391; 67; 0 | 301; 33; 1 |
| From the far site | 124 | 142 |
| From a near machine | 334 | 193 |
| Of those, from one that lost over 20% or was under 15% idle | 286 | 139 |
| Median theft, %: the near machine that was left; its successor; any near machine | 30; 3; 6 | 23; 2; 4 |

**Traced:** leaders left robbed or full machines for sound ones, and a third of the changes were returns from the far site. They were spread over about 260 ledgers in each part, and none changed more than eight times.
**A guess:** nearly all were handovers that the rules intend, and not timeouts. The log does not say why a lead moved. We did not measure what they add to the p99, or what staying would have cost.

### Drift

| | 0 s | 230 s | 420 s | 600 s |
|---|---|---|---|---|
| Replicas' heaps after a collection, GB in all | 61 | 97 | 152 | 160 |
| A machine's available memory, MB: the mean; the least | 10,545; 4,520 | 10,227; 4,248 | 9,640; 3,480 | 9,526; 3,433 |

The heap figure is taken after young collections, so it includes old garbage, and cannot show a leak. But the machines' used memory rose too: by 83 MB a minute before the cut, by 590 MB across the cut and the return, and by 38 MB a minute after that.
That would fit heaps that are still filling with garbage, and it would fit a slow leak. Ten minutes cannot tell them apart. The wait did not drift. The disks' use was read only at the end, so their growth is not known.

## What stands in the way

| Aim | What holds it | The measurement |
|---|---|---|
| A p99 of 1 s at 100,000 with spikes | The calm wait uses most of the second | The calm p50 was 0.9 to 1.0 s, and the best p99 of any 5 s under load was 1.08 s |
| A shorter calm wait | Each entry wakes four cold processes, on machines that they nearly fill | Shorter beats made it longer |
| A p99 of 1 s without a site, at any rate | 25 commits of 20 ms take 500 ms, and the fixed cost fills the two sites that are left | At `b206a44f4` the p50 was 1.7 to 2.0 s from 14,500 a second up |
| 99% of the ideal count | Two sites do not carry 100,000 a second, and the roots pause as their heaps grow | 86,200 at best without north, and 25,800 to 40,400 in the three dips |
| Nobody late | A leader on a machine that is suddenly robbed can still keep its lead for seconds | About 7 s, for all 75 late parties |
| No accepted trade expires | Not traced | 143 did |

So no rate is known to pass the whole run, and no ten-minute run was made below 100,000. The typical trade takes about thirteen times the limit when calm, and nine times without a site.
The cheapest next steps are to stop the roots' heaps from growing under load, and to log why a leader leaves. The wait itself can fall only with fewer wakings for each entry, or with more cores.
