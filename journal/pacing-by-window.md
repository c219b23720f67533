# Windows, not rates

**Decision: while there is a queue, a ledger limits how many of its sales are open, and not how fast they come.** A date's crowd has a window too, and the cash root waits longer for a late EXPECT.
[The manual](../docs/internals/overload.md) has the rules. The [rates](pacing-by-lag.md) were last in the parent of `0d11172`.

## The problem

One run of `full-spikes` at 44,000 a second was behind from its 15th second to its 65th, and lost 1.2% of its trades with a third of the machine to spare. We taught the model to stop every ledger for 2 s, and to bring refused sales back as
the benchmark's driver does. At 85% of capacity it then took 16 s to recover, and lost 145 trades.

| Suspect | Finding |
|---|---|
| The rate learnt in a stall | It started from the sales settled in the last second, which was none. So 4,420 sales were refused that could have waited |
| `Retry-After` of a second | By reading: credit was saved for only 250 ms. A client that rests for a second loses three quarters of the spare capacity, and the busiest seller holds most of the backlog |
| Refused sales lose their turn | The driver brings back the newest first, so the oldest expire. It stops mattering once nothing is refused, and we left it |
| The replica's backlog rule | By reading: after 1.5 s it refused every sale, however near the backlog was to draining |
| **Failed bids**, which we had not suspected | A root takes from each link in turn, so the queue gathers on the busiest link. Bids from other links overtake their sellers' EXPECTs, fail, and come back through READY. Over a quarter of the trades did, which kept the queue standing |

## Sales

Model figures are from `experiments/overload/model JAR CASE 9 ALL_PROCESSORS 2000 15`, with `restsTogether` and 4% absent buyers. Each row adds to the one above.

| Version | 2 s stall at 85%: recovery; refused; lost | Spikes at 85%: p99; refused | Three times capacity |
|---|---|---|---|
| Rates | 16.2 s; 4,420; 145 | 2,490 ms; 1,210 | 97% |
| A window of the best recent second's sales, times 4 if calm and 2 if not | Over 24 s; 2,315; 835 | 1,665 ms; 0 (12 institutions) | 84% |
| C waits for twice the lag below it | 7.4 s; 960; 0 | 1,140 ms; 0 | 98% |
| 5 s if calm, a mean in place of the best second, and no shrinking unless full (chosen) | 7.3 s; 0; 0 | 1,140 ms; 0 | 99% |

That stall's backlog needs 11.3 s to drain altogether. At 67% recovery took 2.3 s with none refused, against 1.9 s with 1,533 refused, and p99 fell from 4.5 to 3.2 s.
`Throttle`, `Meter` and the replica's standing-backlog rule are gone.

| What failed | Figures |
|---|---|
| The best second under overload | Long turns settle in bursts, which earned larger windows and so larger bursts: 8.3 s of work open, against 1.9 s with a mean |
| Shrinking whenever there is a queue | A draining backlog lost its window: about 800 refused |
| No limit while the lag is under 62 ms | A light link let its whole backlog in: 1,523 attempts lapsed |
| 1.5 s in place of 2 | As good, except that with long turns the lag dipped, pacing let go, and 7.5 s got in. A full window now holds on down to 125 ms |
| Holding a sale's answer until there is room | Not built. Batches mix buyers with sellers, so it would hold the buyers too |
| Credit returned link by link | Not built. It shows a parent how traffic divides below its child |

**The price is a deeper queue.** If the machine stalls for 3 s and comes back at half speed, the model settles 90% and 96% of the new capacity, with 647 and 49 attempts lapsed. Rates gave 92% and 98%, with none.

### On real processes

We meant to run `medium` with spikes and a 2 s pause at 85% of capacity. The host took 10% to 38% of the processors, capacity fell below the offer, and all four runs were overloads. They do not tell the versions apart.

| Offered a second | Rates: share of the ideal count; stolen | The first windows |
|---|---|---|
| 19,000 | 56%; 30% to 38% | 71%; 22% to 29% |
| 22,000 | 81%; 11% to 13% | 80%, as `0d11172`; 7% to 38% |

The first of them failed a check through a fault of the driver's. It gave up sales whose first copy had gone unanswered, and then heard their outcomes.

## A buyer behind a slow bank

Its seller sees no queue. Offered twice what that bank carries, the model settled at capacity for 20 s, and then **nothing at all**: every lock was too late. Now such a buyer takes turns as a crowd does.
Over a minute that gave 86% from a lag of 3 s (chosen) and 81% from 2 s, against 34%. It holds at about 70%, because those who have waited go through READY.

## Crowds

A rate reaches the lag through a queue that adds it up, so it swung. A window sets the queue itself.

| Model: rate; bystanders' p99 | Rates | Windows, with an aim of 84 ms |
|---|---|---|
| A date between two ledgers | 82%; 705 ms | 91%; 555 ms |
| Among eight | 80%; 690 ms | 88%; 600 ms |
| Between two, with the buyers in another order | 85%; 1,530 ms | 83%; 1,170 ms |
| Among 200, with the usual pings; with more | | 88%; 1,710 ms, and 84%; 585 ms |
| On a network offered twice its capacity: settled, of 4,000 | 1 | 231, and all once a crowd stops giving way |

Every run of `due-at-once` up to `8efb005a`, on eight cores:

| Version | Stolen | Among all: capacity; rate; bystanders' p99 | A pair | Released, among all |
|---|---|---|---|---|
| `0d11172`, with an aim of 63 ms | 0% | 36,265; 82%; 530 ms | 32,462; 90%; 967 ms | |
| 84 ms, and retries pass the date's timers | 0% to 3% | 56,478; **66%**; 687 ms | 37,872; 91%; 684 ms | **58%**; 626 ms |
| A first window from all open instructions | 0% to 7% | 41,083; 89%; 610 ms | 39,408; **78%**; **1,168 ms** | **59%**; **1,285 ms** |
| `ca9024c3`: M waits for a buyer's EXPECT | 0% to 13% | 35,548; **59%**; 780 ms | 25,548; **77%**; 809 ms | **61%**; **1,108 ms** |
| `59e58820`, with longer beats | 8% to 10% | 20,605; **65%, 10,059 lost**; **1,872 ms** | 34,591; 95%; **1,109 ms** | |
| `e0d4b971`: 63 ms, and a least window | 34% to 41% | 4,030; **47%, a third lost**; **1,299 ms** | 8,151; 117%; **1,837 ms** | |
| `496ff5a0`: on schedule through a little lag | 9% to 26% | 19,415; 81%; **2,654 ms** | 14,221; 110%; 864 ms | |
| The same | 7% to 11% | 23,749; **68%**; **3,546 ms** | 23,094; 82%; 877 ms | |
| `59e58820`, released only | 29% to 38% | | Released: 6,055; 80%; **1,300 ms** | 89% of 5,558; **1,007 ms** |
| `8efb005a` | 1% to 4% | 23,674; **77%**; **2,276 ms** | 37,887; 80%; 702 ms | |
| With both trap limits at 0 ([below](#a-stall-and-the-compiler)) | | 47,307; **69%**; under 700 ms | 34,656; 103%; under 700 ms | |

- Nearly all bystanders that took over a second had the shallowest seller. We inferred that its lock beat the deep buyer's EXPECT to M. With M waiting, a date's slowest bystander took 981 ms, against 1.4 to 2.1 s.
- Capacity is measured once, before the crowd, so a host that takes more meanwhile lowers the share.
- At 56,000 a second the whole crowd is 3.5 s of work, so starting and the last trade's wait take most of the fifth that is allowed.
- A crowd makes no bids. Where its two sides are in different orders they would nearly all fail.
- A release is a request of its own, on the same cores, and sending them took 4 to 6 s. A batch of releases is the missing piece.

## A stall, and the compiler

These are all the runs of `brief-stall` up to `8efb005a`. Other work shared the machine in each.

| Version | Stolen | Last slow trade, after the stall | Refused; lost |
|---|---|---|---|
| Before `ca9024c3` | 0% to 8% | 1.5 s | 0; 0 |
| `4c057dcb`, with one loop halted by a fault in the beats | 11% to 17% | 7.1 s | 0; 0 |
| `59e58820` | 3% to 34% | **21.7 s** | 0; 0 |
| `496ff5a0` | 4% to 7% | **19.9 s** | 4,804; **3,282** |
| `dca2e4fd`: a stall makes no buyer take turns. Two runs | 0% to 1% | **11.9 and 12.4 s** | 0; **20 and 148** |
| The same, with no lock kept at M and no buyer ever taking turns | 0% to 1% | 3.5 s | 0; 0 |
| `dca2e4fd`, with `PerMethodTrapLimit` and `PerBytecodeTrapLimit` at 0 | 0% to 3% | 3.4 s | 0; 0 |
| `8efb005a`, which passed with a p99 of 989 ms | 3% to 4% | 10.2 s | 0; 0 |

In the slow run that we sampled, the optimising compiler took three to five of the eight cores for seven seconds. We take it that a stall runs branches which it had never seen, so that it threw away the code that applies entries.
M's wait also followed the lag then, so it could keep locks for 2.5 s and give them to their buyers' next EXPECTs. It is now one margin, and only for a bidder. We have not separated the two causes.
Trap limits of 0 are not the default, because on `full` they cost 22% more user CPU once warm.

Two other runs of `squeeze` lasted 120 s. At `59e58820` it passed, at 156% of a capacity measured while up to 35% was stolen, and 0.16% of attempts lapsed. At `ca9024c3` it **failed**, with up to 40% stolen:
it took the capacity for 4,311 a second, settled all of three times that, and so refused nothing. Three more runs, of `squeeze` and `due-at-once`, ended on that fault in the beats.

## Fewer compiler threads

**Not kept.** With `-XX:CICompilerCount=2` in packed processes, a cold start of `full-ramp` had a p99 of 319 ms, against 1,457. On eight cores it seemed to help a first date and to hurt a first stall, whose recompiling may then take longer.
These are all the runs, each on a fresh seed. Under 1% was stolen, and other cores were busy during some.

| `bf5b62ab` | A date among all: capacity; rate; bystanders' p99 | A pair | `brief-stall`: capacity; last slow trade; refused; lost |
|---|---|---|---|
| Unchanged | 60,030; **45%**; **1,318 ms** | 38,945; 122%; 573 ms | 41,750; 8.1 s; 0; 0 |
| Two compiler threads | 45,664; **69%**; 716 ms | 37,471; **78%**; 577 ms | 27,727; 9.8 s; 652; 0 |
| The same again | | | 31,068; **21.2 s**; 9,792; **7,046** |
| Two threads, and a crowd's aim of 100 ms | 41,523; **70%**; **1,223 ms** | 44,946; 95%; 709 ms | |
| Both trap limits at 1 | | | 22,095; **12.9 s**; 0; **417** |
| Unchanged, last of all | | | 8,578; 9.3 s; 0; 0 |

**These runs compare badly.** With no change at all, capacity was 60,030, then 29,386, then 8,578 within ten minutes. Another test shared the last run's cores, and we do not know why the second was slow. Both stalls that lost trades fell in that time, so the options may not be to blame.
We kept neither, since neither was shown to be safe. The first two dates' shares differ more than their times, which were 7.4 and 6.3 s.
A run of the 100 ms aim with the usual threads was stopped in its warm-up, once the row above had failed. Two threads for large networks alone is untried.

## What limits a date

We suspected the window, and READY's extra commits. **Neither is the main limit, and the pacing is unchanged.** A copy of the scenario with 7 s before each date opened 15 dates on one network, with two compiler threads and other settings each time.
Each had 199,000 trades. Capacity was measured once: 57,879 among all, and 39,966 for the pair. A first try at this gave no figures, because its replicas read their settings at different moments and diverged.

| Aim; first window; other changes | Among all: rate; bystanders' p99 | The pair |
|---|---|---|
| 63 ms; an 18th; bids, gentler steps. The network's first date | **54%**; 821 ms | |
| 63 ms; a 25th, as it is. Three dates | **73%**, **69%**, **75%**; 565, 644, 594 ms | 97%; 612 ms |
| The same, with bids | **72%**; 527 ms | |
| 63 ms above a free 30; a 15th; shrinking half as fast | **73%**; 917 ms | |
| 94 ms; a 12th; shrinking half as fast | **74%**; 807 ms | |
| 100 ms; a 25th | **78%**; 832 ms | |
| 125 ms; a 25th; while profiled | **71%**; **1,011 ms** | |
| 125 ms; a 15th | 83%; 996 ms | 117%; 629 ms |
| The same, with bids | **Just under 80%**; **1,040 ms** | |
| 125 ms; a 12th; growing and shrinking half as fast | **79%**; 825 ms | |
| 125 ms; an 18th; growing half as fast | 80%; 856 ms | |

- **The cores are full.** In the profiled date they were 92% busy. Applying entries was 73% of the servers' time, led by look-ups in tables, and the parties' timers and the crowd together were 7%. A wider window mostly lengthens the queue.
- **There is little time to lose.** At that capacity 80% allows 4.3 s for 3.4 s of work, and one trade takes 0.3 s.
- **Beats show as lag,** of 20 to 35 ms with no queue, which is half of the aim. A higher aim suits a pair and a warm network, but on a first date it broke the bystanders' bound and gained nothing.
- **Bids gained about ten points in the model, and none on real processes.** Buyers bid until retries showed that their sellers were late. In one model a quarter of a pair's bids failed, because the buyer's window outran the seller's. Two ledger tests failed with it.
- Growing half as fast fails two other tests, in which nothing settles and the window must open by itself.
- In the model, a date among eight institutions of unequal size overshoots: a start is cheap, and its work comes later. Bystanders' p99 was 0.9 to 2.4 s there, and `OverloadTest` has only equal pairs. Warm real dates did not show it.

## Attempts at the cash root

Counting every attempt by child and by age would add to the busiest loop's work on every trade. A limit for each child would multiply the operator's bound by 25. So half of the limit is left uncounted, and only the other half is shared.
0.1.0 also ended a queued trade that had too little time to finish. That has not come back.
