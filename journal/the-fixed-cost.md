# The fixed cost

**Decision: on a crowded machine, hubs and distant institutions make half as many entries, and whatever went with an entry waits for the next one.**

## The problem

On [128 machines](where-the-time-goes.md#the-targets-run), most of the processor time did not depend on the rate. It alone filled the two sites that were left, to about 80%, and replicas waited for a core twice as long as they ran.
The median institution there sees 150 sides a second.

## Method

Two roots, a custodian, a bank and five institutions ran by name at 70 trades a second, as 27 replicas and 9 keepers on two cores. That fills them to about 90%, much as the loss of a site does.
[Knobs and counts of frames](../experiments/fixed-cost) let the variants take turns on one warm network, for 30 s each. Every check of `bench` held. The rest of the machine was busy, so trust the counts before the times.

## One entry of an institution

These are from `strace` and the kernel's counters, at `5c8981a6e` and 150 sides a second, which made about 14 entries. A sync sleeps two or three times, and each counts as a waking.

| For each entry | Wakings | System calls | Syncs | Packets to other nodes | CPU, ms | Of which does not depend on the sides |
|---|---|---|---|---|---|---|
| The leader | 10 | 35 | 2 | 5.5 | 8.2 | About half |
| The follower that it counts on | 8 | 18 | 2 | 2 | 2.7 | 1.5 |
| The spare | 1.5 | | 0.1 | 0.1 | 1.2 | Little |
| The keeper | 10 | 35 | 1.4 | 1 | 1.3 | Nearly all |

| What happens | Who needs it |
|---|---|
| The append and its answer, with a sync at each end | The commit |
| The leader says that it has synced, and the follower answers with its digest | [Confirming the books](confirming-the-books.md) |
| A second sync at both, if the entry has a client's batch | Any disk of the majority can then show that an answered write was lost |
| The keeper's append, its sync and its answer | The cover |
| Messages to two parents. A bookmark goes in one of those packets, and has an answer of its own | The trades, and [the witness](bookmarks.md) |
| A timer 50 ms after each write, and a whole step for work that could only be held | **Nobody** |
| The keeper writes and syncs the run's own file five times a second | **Nobody,** since its shared log holds each entry |
| The client asks a follower who leads | **Nobody,** while answers come as usual |

The leader's profile is flat. A quarter is reading requests, a seventh is applying, and no other part has a tenth. The JVM's own threads and the watchers of files wake about five times a second, for 0.5 ms.
An idle institution's four processes take 37 ms a second, and 25 of them are its leader's, mostly for bookmarks. But a busy one sends its bookmarks with its messages, so their beat costs the target nothing.

## A longer hold saved nothing

A distant institution already doubled its hold at 91% busy. When we forced that, its entries fell from 12 a second to 7, **and its packets and steps rose.**

- Three timers of 100 ms had been set for entries that are 70 ms apart: news of a commit for the follower, the same for the keeper, and the bookmark. Each now fired between every two entries.
- Its client began to doubt it.

### A client that doubts its leader

After 150 ms of silence, and one and a half times the usual, a client asks a follower who leads. That is a fresh read. It also keeps the leader from napping for 250 ms, and gets the follower three more packets with every entry for a second.

The usual silence was a mean over all replies. A busy ledger answers ten at once, so it came out at a tenth of the truth. Only the first reply of a burst now counts, and the client waits for twice the usual.

## Each change alone

An institution is all four of its processes, and so is a hub. Figures are for a second. Where a cell has two, they are two turns.

| Change | Before | After | What it costs |
|---|---|---|---|
| The client's rule, under a hold of 130 ms | The leader took 92 steps, and an institution sent 115 packets, with 2.4 doubts | 65 and 88 | Where answers usually take over 75 ms, a client with no subscription asks later, by up to 200 ms |
| Those three timers wait for the longer hold | 65 steps; 88 packets; 18 bookmarks; 111 ms | 37; 67; 8; 92 | In that state, a silent leader is suspected up to 65 ms later, and a lone local write waits up to 65 ms longer for its bookmark |
| No step or timer for work that is being held | 71; 69 steps at the leader | 64; 58. Its CPU fell by 6% and 1% | Nothing |
| A keeper of few ledgers writes their files every 800 ms | 33 wakings and 5 syncs, of 112 and 18 | 92 wakings in all, and 14 ms for 16 | Nothing. It still looks for deleted files every 200 ms |

| Beats, with all of those | An institution: entries; packets; ms | A hub: entries; packets; ms | The network, ms | p50, ms | p99, ms |
|---|---|---|---|---|---|
| As they were | 12; 100; 120 and 132 | 63; 535; 266 and 281 | 1,776; 1,850 | 378; 480 | 667; 725 |
| Institutions hold for 130 ms | 7; 67; 92 and 96 | 63; 508; 293 and 302 | 1,725; 1,778 | 441; 464 | 678; 703 |
| Hubs beat every 32 ms | 13; 104; 115 and 119 | 32; 353; 156 and 159 | 1,495; 1,548 | 311; 317 | 454; 555 |
| Both | 7; 64; 82 | 32; 319; 161 | 1,323 | 413 | 562 |
| **As shipped, with near followers** | 13; 104; 121 | 32; 358; 171 | 1,603 | 338 | 603 |
| **As shipped, with distant ones** | 8; 68; 91 | 35; 345; 188 | 1,457 | 411 | 838 |

The last row only told each leader that its followers were distant. Both beats now double between 67% and 79% busy.
A hub's longer beat **shortened** the wait. An institution's costs about 100 ms where there is room, and saves a quarter of its time and a third of its packets.
This network has five institutions for four other ledgers, and `full` has nine for each. So there the institutions' gain is the larger, and the hubs' the smaller.

## A check on other traffic

The same network then ran another seed at 130 trades a second, on a quieter host. Every trade that could settle did. The first row already has the client's rule and the keeper's.

| Each turn | Wakings | The network, ms | p50, ms | p99, ms |
|---|---|---|---|---|
| The old beats and steps | 7,925; 8,167 | 1,760; 1,726 | 334; 307 | 499; 575 |
| As shipped, with near followers | 6,834; 6,381 | 1,560; 1,659 | 315; 338 | 446; 565 |
| As shipped, with distant ones | 6,583; 6,012; 6,756 | 1,394; 1,515; 1,389 | 360; 415; 341 | 543; 695; 519 |

So with distant followers it took 13% to 20% less time, and the typical trade waited about 50 ms longer. The time that is freed shortens the wait only where threads queue for a core, and these hardly did. Separate machines must show that gain.

## What lost

| Option | Why |
|---|---|
| A longer hold for institutions with near followers too | It would save as much. But a parent could then tell when a firm's own machine is over 67% busy. A distant leader's beat has always shown that |
| The leader sends its append after its own sync, in one packet with the news of it | A tenth fewer packets and no less CPU. The p50 was 475 and 629 ms, against 378 and 480 |
| A bookmark every 100 ms | Not run again. It saves only an idle ledger's time, and halves the rate of a client that sends one write at a time |
| The follower records the commit in its first sync, when it knows of the leader's | Not built. It needs the option above, and a new search of the model, for one sync in five |
| A hub sends a child its messages on every second beat | Not built. Those are a third of all packets, but a doubled beat saves the same, and the hub's commits too |
