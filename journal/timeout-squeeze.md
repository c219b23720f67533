# Timeout squeeze

*Figures that name no commit were recorded at `86c549f`; under "On faster machines", at `a9e14cc`; and under "Why the pace did not hold", at `326eb08`.*

The fear is that queueing pushes a claim past its deadline after other hops have paid. Here no hop pays before C has
decided, so a late claim refunds both legs. Two questions were left: what that choice is worth, and what overload does instead.
[The manual](../docs/internals/overload.md) has the method and the current figures. The controls below were later [replaced](pacing-by-lag.md).

## Against the textbook

We built the textbook ladder as a patch and ran it on the same seeds. It half-does trades between honest parties, and rungs
eleven times as wide only make that rarer, at the price of a minute on every deadline. We had expected it to hold locks much
longer. It does not, because we left it our early refunds, and with narrow rungs it frees a cut-off party sooner than we do.
That is the real price of our design. With only minorities failing the two are alike, though on an earlier version of the
simulator's seeds the narrow ladder half-did one trade in 5,700 even then.

Our first count showed half-done trades under our own protocol too. The count was wrong: the simulator gives some tickets to
two buyers, and it compared the seller with the loser. It now groups parties by hash, and the oracle had passed those seeds.

### The textbook ladder

```sh
experiments/textbook-ladder/run 1 600
```

The figures are from commit `86c549f`. This runs the same [simulator](../docs/internals/simulator.md) seeds under our protocol and under the textbook one, in which each hop pays when
it sees the secret and refunds on its own clock. The textbook exists only as a patch, compiled in a scratch copy. Seeds with
cheaters are left out. The secret passes 22 rungs, tried at one hop's margin each, which is about our own descent, and at a
failover, the skew and a hop each, which adds a minute to every deadline.

| Faults | Protocol | Settled | Half-done | Seeds with any | A party's time locked: mean, p50, p99 |
|---|---|---|---|---|---|
| Minorities only, 124 seeds | Tidewater | 4,857 | 0 | 0 | 143 ms, 102 ms, 1.2 s |
| | Textbook, 250 ms rungs | 4,863 | 0 | 0 | 153 ms, 100 ms, 1.3 s |
| | Textbook, 2,750 ms rungs | 4,863 | 0 | 0 | 153 ms, 100 ms, 1.3 s |
| Long and whole-ledger, 303 seeds | Tidewater | 8,661 | 0 | 0 | 1,054 ms, 124 ms, 22.8 s |
| | Textbook, 250 ms rungs | 8,520 | 124 | 45 | 773 ms, 129 ms, 12.7 s |
| | Textbook, 2,750 ms rungs | 8,633 | 23 | 12 | 963 ms, 129 ms, 22.7 s |

The textbook keeps our matching, retries and early refunds, so only the way an attempt ends differs.

## Overload

With three times its capacity, the network stayed safe and stopped working: most attempts locked a leg, missed their cut-off
and were tried again. We measured three controls with `scenario squeeze` on four cores of a busy machine, at a load
average of 50 to 90, so capacity differs from run to run. The losers are patches in `experiments/overload`, first committed in
`829ca00` and measured there, once each. `experiments/overload/run NAME` repeats them.

| Control | Capacity | Settled under 3x | Attempts lapsed | Most work open | Told after the deadline |
|---|---|---|---|---|---|
| `fixed-window`: 50,000 attempts | 3,944/s | 36% | 73% | 32 s | 70,561 parties |
| `window-only`: adaptive at C | 4,180/s | 33% | 12% | 31 s | 22,991 parties |
| Adaptive, and sellers' ledgers pace (kept) | 4,131/s | 118% | 0 | 8 s | 0 |

A window alone was the wrong guess. It keeps locks out of the links, but every excess trade still costs two instructions and two
EXPECTs at every hop, and C's queue grows until whatever reaches its front is about to expire. The refusal has to come where
the work enters, and only C knows when. One bit on READY tells exactly the ledgers that are selling, and needs no broadcast.
An edge cannot infer it: a seller cannot tell a queue at C from an absent buyer.

## What failed on the way

The first version of the kept design settled 32% of capacity. Three more runs reached 54%, 74% and 102%. Each changed several things, so
these are the causes that we saw or inferred, not separate measurements.

- **The window followed throughput down.** When intake slowed the claims, a window sized from the last second's claims narrowed, which
  slowed them further. It now uses the best recent second.
- **The signal was stuck behind the queue.** A narrowed window sends no READY until it has drained, so ledgers took sales for
  eight seconds. Now every fourth claim lets one through.
- **Refusals went through the log.** A replica now refuses from its own books.
- **A limit of 25,000 locks a child was a cliff.** A bank that reaches it has all its waiting EXPECTs withdrawn, which
  would explain C's queue once dropping by 46,000 in a second. It is now twice the widest window.
- **Watching cost a tenth of the loop.** A status call looks at every open lock, and the scenario asked every replica each second.

`scenario stalled-custodian` then failed, with other trades waiting ten seconds, and reading the code showed a latch. One slow
second narrows the window, attempts into the stall fill it, and with no claims it never widens. Since `8765710` silence widens it, idle
attempts leave after a second while others are prompt, and its floor is 4,096 and not 512. The next run failed too, less badly, for a cause
that we did not find. In a third, run beside `fixed-window` on the same seed, both passed and other trades' waits were alike: p99 466 ms
against 480 ms while the locks were held.

## On faster machines

The 118% above, and a later 110%, came from busy cores that carried under 5,000 trades a second. On quiet 8-core machines three runs
settled 75%, 90% and 62% of capacity. These runs used eight shared cores and 3.8 GB heaps. Identical
runs differ by more than most of the variants do, so the table does not rank them.

| Window | Collector | Overloads a run | Capacity | Settled under 3x |
|---|---|---|---|---|
| Reviewed each second, 1.5 s of work | G1, 50 ms goal | 1 | 13,061 | 89% |
| The same | G1, fixed young generation | 1 | 15,255 | 84% |
| Narrows at once, 1 s of work | G1, 50 ms goal; profiled | 1 | 11,918 | 87% |
| The same | G1, fixed young generation | 1 | 15,891 | 91% |
| The same, with the cheaper status (kept) | The same | 2 | 14,890, 15,535, 22,796 | 88%, 83%, 55% |
| The same, and a clear READY earns 1.25 sales | The same, four threads, `G1MixedGCCountTarget=2` | 2 | 15,636 | 82% |
| The same | Parallel, tenuring threshold 2 | 2 | 12,895 | 94% |

We kept the earlier narrowing because at like capacities less was open at the peak: 3.3 to 4.2 s of work against 5.1 and 5.9.
It did not measurably raise the rate. Parallel's one pass came with a lower capacity and a lower rate under overload, so it proves
nothing. The gentler pace left p99 above 13 s in all four rounds.

- **The collapse comes with a full heap.** A packed node holds a replica of 14 ledgers, and 1.5 to 2.7 GB stayed live after a full
  collection. A third of the heap is young, and trades that wait seconds are all promoted. In the 55% run's first overload, pauses
  took 23% of the time, against 6% at capacity. The rig gives every process an equal share of memory, though the stalled root's
  three use under 1 GB each. The next table tries a larger share.
- **In that round the pace did not hold.** C's queue grew from 26,000 to 154,000 in the ten seconds after the window had narrowed.
  We did not find why. Buyers delayed in the driver, and credit saved from clear READYs, are both possible.
- **Growing the heap stalls a node.** In the two logs that we read, every young pause over 400 ms, up to a second, came as the heap grew.
- **Refusing is not free.** The HTTP layer was a tenth of a loop's samples, and most of what it read was refused.
- **Status was 3% of them**, because it walked every open lock. It now does so only when one may be overdue.

Then five runs each, side by side on idle 8-core, 32 GB machines, at `a9e14cc`:

| Heap | Settled under 3x | Passed |
|---|---|---|
| Equal shares, 3.8 GB | 79%, 79%, 81%, 85%, 85% | 0 |
| 4 to 7 GB, of which 2 GB young | 93%, 94%, 94%, 97%, 98% | 5 |
| The same, with larger survivor spaces and six tenurings | 84%, 94%, 97%, 100%, 101% | 4 |
| The same, Parallel collector | 83%, 90%, 90%, 92%, 105%; one run told parties late, and in one a node ended | 2 |

7 GB for every process would overcommit the machine, so `46b6fce` shares 80% of memory by loops, which gives the busy ones about 6.3 GB. That passed
ten runs of sixteen (82% to 107%), so five of five had been partly luck.

## Why the pace did not hold

We logged, each second, what the driver sold, bought and was refused, and what each ledger's pacer heard. That showed four things.

- **Sales swung between 5,000 and 28,000 a second**, every four or five seconds. A gain of a half or one and a half, with two seconds
  of delay, cannot settle. Each surge stalled the claims, which narrowed the window.
- **One ledger was never paced.** It had missed three seconds at the onset, so all its trades were at the back of C's queue. It heard
  no READY for thirteen seconds and sold 115,000 lots. Both of our guesses, delayed buyers and saved credit, were wrong.
- **The driver held load back.** With two batches in flight it could not offer the busiest ledger its share, so sellers waited in the
  driver, some past their deadline. It now sends every full batch at once, which makes the scenario harder.
- **On the fastest machine the flood lasted four and a half seconds**, because claims on short routes stayed prompt and broke the run of slow ones.

Each run had an idle 8-core machine. They differ up to threefold in speed, and the share falls as capacity rises, since refusals and
collection grow with it.

| Crowded, clear READY earns | Crowded from | Other changes | Settled under 3x |
|---|---|---|---|
| 0.5, 1.5 | 500 ms | | 86%, 88%, 94%, 95%, 97%, 97% |
| 0.5, 1.125 | 100 ms | | 78%, 89%, 94%, 111% |
| 0.75, 1.125 | 100 ms | Half the window | 89%, 95%, 96%, 98% |
| 0.75, 1.125 | 250 ms | | 50%, 90%, 98%, 100% |
| 0.75, 1.125 | 250 ms | History on disk | 75%, and ten from 92% to 105%, one of which told parties late |
| 0.25, 1.125 | 250 ms, in proportion | The newest trade one turn in sixteen; the harder driver | Eleven from 91% to 108% |
| The same (`b99c22a`) | 500 ms, in proportion | The same | 86% at a capacity of 22,000; about 81% at 30,000; ten from 92% to 107% |

Then the window was made to narrow when claims take a third of a second more than the quickest, and deadlines were read by a faster
library: the JDK's parser was 2% of all samples under overload. Three runs at `f1cff62`, on a busy machine, gave 77%, just under 90% and 100%, so the gap was
still open at capacities over 20,000. In the worst, the window was still wide open two seconds in, and 160,000 trades were open at four.
C sees only what the links have let through, and its crowded READYs queue on the way back.

An earlier set of three runs is void: we ran them side by side with uncapped heaps, and the machine ran out of memory.

## The busiest loop

We had blamed the first four seconds. With 16 cores, where the gap is widest, the rate was also low long after the onset, and rose as soon as
the offer stopped. Processor time by thread showed why. Clients talk to leaders, so refusals fall on a few loops, and the busiest sets everyone's rate.
The API took 10% of that loop's time at capacity and 23% under overload. A refusal cost about 4.5 µs: half to parse and translate, and a third to look
in the history for a repeat. Snapshots, which sorted every open record by its key, went from 4% to 9% of all samples.

Each row adds to the one before, unless it says otherwise. These are single runs on a 32-core machine at a load average of 16 to 50, where one run's own
measurements of capacity differed by up to a third. The row without changes is `7842c5f`.

| Change | Cores | Capacity | Settled under 3x | Most trades open at the onset |
|---|---|---|---|---|
| None | 8 | 21,900; 21,000 with a profiler | 96%; 102% | 117,000; 81,000 |
| None | 16 | 29,600 | 76% | 107,000 |
| Snapshots sort tags, not keys. A window that aims at claims of 0.6 s; 0.8 s | 16 | 28,500; 25,700 | 87%; 79% | 82,000; 88,000 |
| Long batches are read beside the loop, and a look-up's cache misses overlap | 16 | 29,600 | 93% | 140,000 |
| A ledger paces itself in a surge | 16 | 27,100 | 96% | 71,000 |
| The same, beside one with the old window | 8 | 22,100; 22,000 | 94%; 94% | 91,000; 77,000 |
| The old window (kept), beside one with a young generation of 3.2 GB for 2 | 8 | 19,800; 19,900 | 107%; 104% | 82,000; 79,000 |

- **Reading beside the loop made the onset worse**, since the flood got in faster. That is what made the surge worth building.
- **The surge counts locks, and not time.** A failover makes attempts slow too, but it piles up only a second's work. A bound on open sales
  or on their rate would not do: a file of 100,000 sales arrives faster than this flood does at one ledger. Only locks tell them apart.
- **A tighter window gained nothing.** It kept a quarter less open, and lost in batching what it saved in collection. Nor did a larger young generation help.
- **Not built:** sending refused clients to followers, whose three stale views of one credit would each spend it.

## When trades became cheaper

Then a new packing nearly doubled the capacity on 16 cores, and the gap came back. Collection now took three times as long under overload as at capacity, because
the window kept two seconds of work open. And in the 16-core runs parties were told late, which a trace of the driver explained: one ledger's queue of unsent sellers grew past their deadlines.

| Change | Cores | Capacity | Settled under 3x | Told late |
|---|---|---|---|---|
| None (`81687fa`) | 8 | 29,900; 30,800 | 86%; 84% | 0 |
| None | 16 | 54,000; 52,800 | 91%; 85% | 1,375; 252,010 |
| A heavy seller aims at 500 ms of its own queueing (kept); at 350 ms | 8 | 33,300; 29,700 | 91%; 100% | 0 |
| The same, 500 ms | 16 | 50,800 | 107% | 312,506 |
| A replica sheds a standing backlog | 16 | 54,500 | 107% | 0 |

The two aims settled the same number a second, and their shares differ by the noise in capacity. All four 16-core runs had one seed, in which one ledger
gets over a third of all instructions.

- **The edge is the better place to steer from.** A tighter window at C only moved work into C's queue, and still saw no single slow ledger. A seller's own
  delay covers every hop of its routes, and proportional credit ended the swings: about one second of work stays open, where two did.
- **A ledger cannot see the queue before its own log.** Neighbours' messages go first, so its trades stayed quick while clients' batches waited, and it refused nothing.
  Shedding at the replica shortened that queue, but did not end it: in the passing run, sellers still waited up to 14 s in the driver.
- **Pacing could flatter the share by lowering the capacity**, since it can still be on when that is measured. It did refuse some sales as those rounds began. On 8 cores
  the first two measurements of a run were 30,500 to 33,100 without this change, and 33,500 and 33,600 with it. In three of the seven final runs the first measurement, which follows
  an overload most closely, was a quarter below the best. We did not separate pacing from the machine's noise there, so the manual also gives each share against the best.

We counted refusals at `2110c82` where there should be none, in one run each on 8 or 16 cores.

| Load | Sales put off | p99 |
|---|---|---|
| `full`, 28,000 a second for 20 s | 0 | 679 ms |
| `medium`, 10,000 a second | 0 | 151 ms |
| `full-hot`, 5,000 a second, with three leaders killed | 0 | 136 to 167 ms after each |
| `small`, 50,000 trades in one second | Under 512 | 1,791 ms; 1,965 ms with the surge alone, which put off none |

## Margins

The first guesses, 250 ms a hop and 1.5 s a failover, survived measurement. A quiet network would allow less, but nothing would be gained
beyond a later last instruction, and the hop margin is already tight at the onset of an overload.

In one `scenario margins` run, the packed processes lost all their leaders about eight seconds into the overload, and one write
took 17 s. No turn was logged as slow. We did not find the cause, and did not see it in the other runs. At `2110c82` the slowest write under overload took 1.35 s, against 361 ms at `86c549f`. That is one run of each, and we did not look into it.

## The margins as last measured

`./tidewater scenario margins` times single writes while trades flow. A hop is one write's way into a ledger's log. A failover runs from
killing the cash root's leader to the first write that a survivor commits. These are from four cores of a busy 32-core machine, just before `fa937ba6`.

| Measured | Samples | p50 | Worst | Worst in any run | Margin |
|---|---|---|---|---|---|
| A hop at capacity | 735 | 15 ms | 74 ms | 214 ms | 250 ms |
| A hop at three times capacity | 300 | 37 ms | 275 ms | 1,352 ms | |
| Failover | 8 | 159 ms | 228 ms | 1,246 ms | 1,500 ms |

With a second of clock skew, which is a demand on operators, they give the [descent](../docs/internals/protocol.md#the-ladder) of 5.75 s.
The journal compares this ladder with [the textbook's](timeout-squeeze.md#the-textbook-ladder).
