# Separate machines

*Figures that name no commit were recorded at `628f9ba`.*

**Problem.** The reference network is 2,001 processes whose work differs by a factor of hundreds. `provision` took
all hosts as alike, gave every process on a crowded host the quick compiler, roots included, and let each of those
heaps grow to a quarter of the machine. [The manual](../docs/reference/scale.md) has the figures.

## What a process costs

We first ran a slice: two roots, four custodians, four banks and 60 institutions, as 210 processes on 23 machines with
56 cores (`5aa5191`). At 600 trades a second, its institutions are about as busy as the full network's at 5,000.
These are single runs, which passed every check.

| Offered | Nodes' cores | CPU a trade | Busiest process | p50 | p99 |
|---|---|---|---|---|---|
| 600/s for 30 s | 19 to 23 | 32 to 42 ms | 0.35 to 0.62 cores | 189 ms | 400 ms |
| 5,000/s for 40 s | 27 to 28 | 6 ms | 0.30 to 0.35 cores | 434 ms | 939 ms |

Eight times the trades took a third more CPU. A loop pays for each turn, with its sync and its packets, and hardly for
what is in it. A busier machine takes fewer and fuller turns, so load shows as wait long before it shows as a lower rate.

**A wrong guess.** Placement first assumed that cost rose almost in step with a ledger's share of the trades, up to a
tenth of them. But at 600/s the busiest process took only four to six times the mean, and at 5,000/s under three times. The estimate now rises steeply, and levels
off at a twentieth. It is fitted to this one slice, whose hubs have fewer children than the full network's largest.

**Another.** From the slice we expected the full network to need about 500 cores at 5,000/s. It held that rate on 332,
half idle, and its nodes used 19 ms a trade. The commit was later too, so we cannot say how much of that was the estimate.

## Which compiler

Eighteen processes of the six-ledger network, on one busy machine. Each row is one run, and gives the mean for a process.

| JVM | Resident once started | Just after 1,000 trades and a warm-up (largest) | CPU to start | CPU for the trades |
|---|---|---|---|---|
| **Serial collector, quick compiler** | 108 MB | 114 MB (120) | 1.7 s | 2.5 s |
| Serial collector, both compilers | 147 MB | 167 MB (231) | 3.7 s | 4.6 s |
| **G1, both compilers** | 160 MB | 184 MB (250) | 3.4 s | 4.3 s |

The optimising compiler doubles a lightly used process's CPU, and a quiet institution may never earn that back. So a process
gets it only if its share of its host is half a core or more. Those get G1 too, because the serial collector stops a large
heap for as long as it takes to collect all of it.

## No class archive

An archive of the 9,679 classes that a node loads cut its CPU to start from 1.7 s to 1.2 s, and left it as large: 105 MB
against 102, and 79 against 80 with shared pages divided among their users (one run each). That saves a host with nine
processes on two cores about two seconds. It would cost a 49 MB file to rebuild for each jar and JDK, so it is not shipped.

## Heaps

A fixed limit for each role would waste a large host or overrun a small one. Each host's memory is instead shared by the
estimate that places its processes. The estimate knows trades and not accounts, so a ledger that holds much and trades
little needs its limit raised by hand.

## The driver

We expected one driver to run out of packets, since 600 quiet ledgers leave it little to batch. It did not: at 15,000
trades a second it handled 105,000 TCP segments a second on a third of its eight cores.

Long runs were slow to check. With 15 million trades and 23 million closing balances, the driver held 3.8 GB, and the
audit took 82 s on four cores. Taking ledgers one at a time, in parallel, made that 31 s. We had blamed colliding hash
codes, but 99% of two million balances' codes were distinct.

## What sets the ceiling

On 157 machines (`52394a3`) the rate levelled off near 25,000 a second with no process using a whole core, and we could not say why. On 216
(`7842c5f`) we read the busiest ledgers' metrics every five seconds, and each thread's CPU.

**The cash root took turns with its follower.** As the load rose to 36,000 a second, its entries grew from 40 to 540 KB and fell from 150 a
second to 15. The leader's loop was 67% busy and a follower's 36 to 43%, which add up to one core. A follower applied an entry before it
acknowledged the next, and a leader before it proposed the next.

That is the case for which [late applying](cheaper-commits.md#a-rest-between-entries-and-applying-late) was built, so we ported it (`1a16375`,
in the history by a merge that takes none of it). We ran it on the roots, the largest custodian and the two largest banks, between two runs without.

| p50 and p99, s, at | 16,000/s | 24,000/s | 32,000/s | 40,000/s | Settled a second at the top | The cash root's entries there |
|---|---|---|---|---|---|---|
| As shipped | 0.33, 0.64 | 0.48, 0.98 | 0.92, 4.0 | 2.2, 7.3 | 31,161 | 490 to 540 KB |
| Late applying | 0.40, 1.3 | 0.45, 1.4 | 0.58, 6.6 | 0.74, 12 | 34,906 | 60 to 105 KB |
| As shipped, restarted as for the trial | 0.27, 0.68 | 0.42, 1.7 | 0.54, 1.8 | 0.96, 6.8 | 34,992 | 200 to 370 KB |

**A wrong guess.** After the second run we were ready to ship it. The third showed that most of the gain came from the restart, which drew new
leaders and fresh heaps. It does keep the root's entries small, but it lowered no p99, and it needs a second notion of "committed" in the leader.
Only its simple half went in, where a follower acknowledges before it applies (`68c5d55`). With the trial's build, 12,600 a second held for
a minute with a p99 of 430 ms.

**The tail was one connection.** In the trial, from 28,000 a second, all of the largest institution's trades were slow and few others. The replica that we watched was a
third busy, with few instructions open, so we suspected the driver's batching. The socket showed otherwise: 2.5 MB unsent, 7 Mbit/s, and a round
trip of 800 ms where the least had been 1.4. The driver's tunnel process used three quarters of a core. We did not try a second driver machine.

## Too few machines

On 108 machines at `7842c5f`, the stairs **failed a check**: 57 parties were told after their deadline, by up to 2.7 s in the five cases that were printed. Nothing was half done.
61% of the ideal count settled, at most 15,903 a second, and a million instructions were open. We had given the machines back before we read that, so we have no logs, and the cause is a guess:
hosts with far more runnable processes than cores, and sellers whom nothing paced.

After [sellers began to pace themselves](timeout-squeeze.md#the-busiest-loop) and [elections to outlast slow votes](slow-disks.md), we ran the same seed once on a new set of 108 (`1689856`). Nobody was told late, and 68% settled.
One run does not show that the fault is gone. It did show what makes the cliff between 162 machines and 108: `provision` evens out work for each core, which there puts 27 to 33
processes on each 4-core machine, the roots among them. Keeping the roots alone is the next thing to try.

With the roots alone and cheaper commits (`5e4ef14f`), 108 machines settled 100% of stairs that rose to 82,000 a second, and **failed the same check**. All 65 late parties were at one fund. Its waits had been about 2 s from
49,000 a second, and it told its client nothing from 42 s to 49 s. One of its replicas was on a machine with no idle time, and the work then moved to another replica, which suggests a slow failover. Its heap was far from full.
The next run had overwritten the nodes' logs before we read the result, so we cannot say whether the ledger or its event stream had stopped. On 162 machines, stairs to 109,000 passed every check.

## Several drivers

With one driver, 26,000 a second left the largest institution's trades waiting a minute, and `--every 5` alone raised p99 from 490 to 1,872 ms.

| Option | Why, or why not |
|---|---|
| Split the trades | Every driver would call every ledger and hear every outcome, which changes the load |
| One replay, with other machines as relays | Every instruction would still pass through one machine |
| **Split the ledgers** | Each ledger still has one client. Only tickets and answers pass through `bench`: 38 Mbit/s in and 0.6 cores at 40,000 a second |

**Two bugs that one machine hid.** Each driver took deadlines from its own clock, so every buyer whose seller was on another driver was refused; on loopback the clocks had agreed to the millisecond.
And sending 12 million trades after the warm-up left the network idle for 39 s. They now go during the funding.

`--every` had each node build its whole page of metrics on its loop, and lines queued behind the scrape. It now asks for three figures, and a line waits three quarters of a period at most.
All the runs below use it. We did not repeat one without it.

## The compiler, again

Six kinds of JVM ran side by side in one slice: 48 institutions at 3,000 a second, on 28 machines (`caf9711`). The figures are a loop's CPU after three minutes, from a fit that allows for the machine, the ledger and who led.

| JVM, all with the serial collector | Loop's CPU | Compiling, s | Resident, MB |
|---|---|---|---|
| **Quick compiler** | 1 | 2.0 | 111 |
| With huge pages | 1.04 | 1.9 | 116 |
| With huge pages and three times the young generation | 0.96 | 2.1 | 149 |
| With huge pages and deeper inlining | 0.93 | 3.6 | 126 |
| Both compilers, with less inlining and no loop work | 0.68 | 8.2 | 136 |
| Both compilers | 0.59 | 16.9 | 148 |

**A wrong guess.** Plain means first said that the larger young generation doubled the cost. Those processes had started first and so led, and a leader takes about 3.4 times a follower's CPU.

**Another.** We shipped the lean optimiser on that table, and took it out after two full runs. A quiet leaf makes 25 entries a second, so its methods take minutes to get hot.
At 40,000 a second, compiling took 108 cores as the replay began, and p99 was over 2 s for 40 s. Four minutes later the nodes used about 90 cores, where the quick compiler's use 117 on later code.
A real day is quiet until its burst, which is just when that storm would come.

**First touch.** These virtual machines take 4 to 4.7 s over a fresh gigabyte, or 0.5 to 1.7 s in huge pages. In the same slice, the busy processes' pauses of 40 ms or more were 37 (2.3 s in all) with a heap that grew,
64 (4.9 s) with huge pages, and 5 (0.3 s) with huge pages touched at the start. So hubs take their heaps at once. Loading classes and compiling also set off full collections of 200 to 350 ms in the small JVMs, which two thresholds removed.

## Beats and priorities

One run at 40,000 a second (`ff167dd`, eight trips) changed these every 20 or 30 s. The optimiser was still warming, so compare only neighbouring rows.

| A hub's beat, a leaf's | Leaves at a lower priority | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 4, 40 | No | 533 to 572 | 996 to 1,110 | 135 to 149 |
| 12, 40 | No | 654 to 741 | 1,193 to 1,258 | 120 to 125 |
| 12, 40 | Yes | 557 to 691 | 966 to 1,221 | 116 to 118 |
| 4, 40 | Yes | 546 to 575 | 1,045 to 1,083 | 110 to 114 |
| 4, 20 | Yes | 572 to 588 | 1,118 to 1,177 | 132 to 135 |
| 4, 60 | Yes | 533 to 543 | 943 to 1,019 | 87 to 96 |
| 4, 40 | No | 491 to 511 | 922 to 954 | 95 to 98 |
| 12, 40 | No | 529 to 535 | 939 to 964 | 87 to 91 |

A hub's beat became 6 ms, and priorities were dropped. A slower leaf looks nearly free, and is the next thing to try for fewer cores.
The roots got machines of their own on the evidence of the 108-machine run above; that change was not measured alone.

## Robbed machines

At 5,000 a second the p50 was 228 ms and the p99 582. Twelve of the 216 machines were losing a quarter to a half of their time to other tenants, mostly for minutes on end, and a trade passes about nine leaders.

| Option | Verdict |
|---|---|
| Measure how late a loop's timers run | A busy leader always looks worse than its followers, so the roots would pass the lead round at peak. Not built |
| A thread that only measures its own lateness | Ten wakings a second in 2,001 idle processes. Not built |
| **Read the kernel's count of stolen time every 5 s, and send it with each acknowledgement** | Kept. A leader that loses a fifth hands over to a follower that loses a third as much |

The next run (`6fa8df3e`) had a p50 of 208 ms and a p99 of 307, with up to ten changes of leader in ten seconds. But its commits were also cheaper, and its machines were different ones, so the hand-overs' own share is not known.

## Beats at 5,000 a second

That run changed the waits as it went. The optimiser was still at work in 180 processes, less with every row, so compare only neighbouring rows.

| A root's beat, a hub's, the hold at a fund's parent and at a leaf, and what a leaf takes off for each level | From, s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|
| 5, 12, 16, 40, 7 | 10 | 220 | 328 | 64 to 72 |
| 3, 8, 12, 30, 5 | 43 | 175 | 266 | 61 to 68 |
| 3, 8, 12, 45, 10 | 73 | 191 | 286 | 54 to 56 |
| 5, 16, 16, 55, 10 | 103 | 248 | 377 | 46 |
| 3, 6, 10, 20, 3 | 123 | 140 | 216 | 55 to 60 |
| 5, 12, 16, 40, 7 | 145 | 208 | 307 | 50 |

The wait had room and the cores had none, so we shipped 5, 16, 20, 65 and 10. Shorter beats would buy a p99 near 220 ms for about ten more cores.

## One second more for one trade in fifty

The stairs at `6fa8df3e` had a p99 of 1.4 s at 20,000 a second and at 60,000 alike. Nearly all of the slowest hundredth passed one custodian, whose host was crowded, and the deepest routes were spared.
That fits a lost attempt better than a queue. The securities root kept a seller's lock for its buyer's EXPECT only while some link was queueing, so a buyer whose securities route was merely slow lost its bid.
The root now always waits a hop's margin (`7a758025`). We did not count the attempts of those trades, and the tail was also absent from a run before the change, when that custodian led from another host.
After the change, stairs on 162 machines had a p99 of 490 ms at 20,000 a second and 577 at 60,000, but other things differed too.

## Earlier runs

On 216 machines with six drivers, before commits became cheaper again:

| Commit | `full-spikes`, offered | Settled a second | Wait: p50, p99, worst | Reads: p50, p99 | Cores |
|---|---|---|---|---|---|
| `daf203f`, the first release † | 13,000 for 90 s | 12,377 | 453, **1,117**, 2,774 ms | 118, 451 ms | 149 |
| `1a67369`, with the next row's beats and JVM options † | 40,000 for 300 s | 38,272 | 322, 929, 12,124 ms | 119, 370 ms | 117 |
| `59c1545` | 40,000 for 300 s | 38,273 | 285, 523, 1,519 ms | 113, 273 ms | 114 |
| `cf1599d` | 48,000 for 300 s | 45,895 | 388, **1,024**, 3,427 ms | 172, 494 ms | 120 |

† Provisioned with `--neighbours-apart`, but with no delay between sites. The first release had a warm-up of 24 s.

At 5,000 a second the second row's network took 79 cores, with a p99 of 582 ms, or 674 ms with 20 ms between operators.
`full-stairs` settled at most 64,700 a second at `436ac46`, with eight trips.

The first release's runs on 216 machines, with one driver:

| Workload | Between neighbouring operators | Commit | Settled a second | Wait: p50, p99, worst | Reads: p50, p99 |
|---|---|---|---|---|---|
| `full`, 5,000 a second for 600 s | 2 ms | `7842c5f` | 4,795 | 194, 331, 683 ms | 50, 112 ms |
| `full`, 5,000 a second for 60 s | 20 ms | `7842c5f` | 4,723 | 366, 614, 813 ms | 95, 193 ms |
| `full`, 12,600 a second for 90 s | 2 ms | `1689856` | 12,010 | 304, 787, 2,246 ms | 103, 324 ms |
| `full-spikes`, 12,600 a second for 120 s | 2 ms | `1689856` | 12,031 | 328, **1,111**, 2,788 ms | 107, 460 ms |

Its `full-stairs --rate 22000 --seconds 100`, as p99 in seconds:

| Machines | Commit | 4,000 offered | 8,000 | 12,000 | 16,000 | 20,000 | 24,000 | 28,000 | 32,000 | 36,000 | 40,000 | Most settled a second |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 108 | `1689856` | 0.70 | 2.3 | 3.9 | 13 | 16 | 21 | 20 | 6.1 | 12 | 13 | 19,981 |
| 162 | `7842c5f` | 0.37 | 0.55 | 0.75 | 0.86 | 0.97 | 1.7 | 2.1 | 2.4 | 5.9 | 6.9 | 30,668 |
| 216 | `7842c5f` | 0.25 | 0.36 | 0.43 | 0.64 | 0.76 | 0.98 | 1.1 | 4.0 | 5.8 | 7.3 | 33,875 |
| 216 | `7842c5f` | 0.22 | 0.30 | 0.37 | 0.68 | 0.96 | 1.7 | 1.9 | 1.8 | 5.2 | 6.8 | 34,992 |
| 216 | `1689856` | 0.25 | 0.37 | 1.2 | 1.0 | 1.7 | 1.7 | 1.7 | 2.1 | 1.4 | 2.9 | 33,611 |

On 157 machines with 332 cores (`52394a3`), 5,000 a second held for 270 s with a p99 of 316 ms, and the p99 passed 1 s between 10,000 and 15,000.

| Network | Machines | Commit | Offered a second | p50 | p99 |
|---|---|---|---|---|---|
| `full-stairs`, packed into 18 loops | 3 with 8 cores | `be90bde` | 9,000, for one 10 s step | 411 ms | 811 ms |
| The same run | | | 10,500 | 576 ms | 1,168 ms |
| The same run, at its top step, with 13,892 settled a second | | | 15,000 | 682 ms | 1,361 ms |
| `medium`, as 90 processes | 9 with 4 cores | `52394a3` | 5,000 for 30 s | 281 ms | 496 ms |
| The same | | | 83 for 20 s | 100 ms | 163 ms |

Single runs of 20 s with seed 4242, through `provision --pack` and `bench --running`, with the driver on
a machine of its own. The virtual machines had 8 cores each, processors that differed up to twofold, and
a 3 ms round trip through software tunnels.

| Servers | Loops | Commit | Offered a second | Settled a second | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 3 | 24 | `2d81cb3` | 5,000 | 4,571 | 658 | 1,188 |
| 27 | 102 | `2d81cb3` | 25,000 | 21,814 | 1,068 | 3,045 |
| 27 | 102 | `5db523c`, modified | 15,000 | 13,866 | 405 | 828 |
| 27 | 102 | `5db523c`, modified | 30,000 | 22,380 | | 12,400 |

Only the third row keeps p99 within a second; its worst wait was 1,308 ms. The modified build had four
driver loops, `-Xmn3g` and a patch that is not shipped. [Where the speed stops](speed.md) has the details.

## The runs of 0.2.0

These were on 216 machines with 450 cores. The method is [below](#method).

### At 5,000 a second

One run of `full` at `5036f500`, provisioned with `--neighbours-apart`, with the conditions changed as it went. Its p99 over all 130 s was 536 ms.

| Condition | Trades of | p50 | p99 | Cores |
|---|---|---|---|---|
| Just after the warm-up | 10 s | 279 ms | **1,407 ms** | **65** |
| Calm | The next 44 s | 280 ms | 444 ms | **53**, falling to 48 |
| Calm, after the faults | 12 s | 282 ms | 431 ms | 46 |
| The cash root's leader cut off | 10 s | 285 ms | 630 ms | 49 |
| The depository's leader paused | 10 s | 291 ms | 672 ms | 48 |
| Power lost where the largest custodian led at the start | 10 s | 283 ms | 435 ms | 47 |
| 20 ms between neighbouring operators | 10 s | 376 ms | **574 ms** | 45 |

The limits are 50 cores with a p99 of 500 ms, and 1 s after a fault. They hold once the hubs' compilers have finished, after about half a minute of load. The slow trades of the first row all passed one custodian, and the cause is not proved.
The aims of 25 cores, of 500 ms after a silent leader, and of 300 ms across 20 ms are **missed**. The network pays for commits and hardly for what is in them, so thirteen times the trades take under twice the cores.

Idle, the 2,001 processes take 3.0 cores (`5e4ef14f`, on 162 machines).

#### Three sites

Each ledger had a replica in each of three sites, and the drivers were near all three. Both runs were of `full` at 5,000 a second, and settled 100% of the ideal count with nobody told late.

| Sites apart | Commit | Condition | p50 | p99 | Limit |
|---|---|---|---|---|---|
| 20 ms | `5e4ef14f` | Calm, for 28 s | 559 ms | 859 ms | 1 s |
| | | The site where the roots and hubs led is cut off | 586 ms | 1,731 ms | 3 s |
| | | It returns 25 s later, and catches up | 549 ms | 882 ms | |
| 60 ms | `a467ce77` | Calm | 1,252 ms | 2,147 ms | |
| | | A site is cut off | 1,409 ms | 3,449 ms | |

The 60 ms rows are by when trades settled, in `bench`'s own spans of ten seconds. While some processes are silent, `--every` hears from few of the others, and says so.

### At 80,000 a second

`full-regulars` for 80 s at `5e4ef14f`. That is about three quarters of the highest [steady rate](#fewer-machines) that has held within 1 s.

| Condition | p50 | p99 |
|---|---|---|
| The first 10 s | 554 ms | **1,073 ms** |
| The next 20 s | 435 ms | 695 ms |
| The cash root's leader cut off | 479 ms | 1,238 ms |
| The depository's leader paused | 438 ms | 1,749 ms |

Waits were back under 1 s within four seconds of each fault. A loss of power has not been measured at this rate.

### Past capacity

`full-regulars` was offered at 160,000 a second for 120 s (`5e4ef14f`). It settled 91,500 a second in the first ten seconds, and from 110,700 to 130,000 in each later ten.
The p50 was 1.6 s, a fifth of the sales were refused, and nobody was told late. One machine failed for good after about 95 s, and the rate did not fall.

### Fewer machines

`full-stairs` for 50 s at `5e4ef14f`, so each rate lasted only 5 s, with no spikes. Both networks kept the nine larger machines.

| Machines, cores | Offered a second | p99 | Limited by |
|---|---|---|---|
| 162, 342 | Every step up to the top, 109,000 | 478 to 839 ms | Not reached, though the cash root's leader took a whole core on the top step |
| 108, 234 | 8,000 to 41,000 | 644 to **1,107 ms** | Crowded hosts: 62% of all cores were busy, and a tenth of the machines were above 88% |
| | 49,000 to 82,000 | **2.9 to 9.2 s** | The same, with the busiest machines full |

So 108 machines carry about 40,000 a second, but **miss** the aim of 25,000 within 1 s by a little.
That run also **failed a check**. One fund told its client nothing for 7 s on the top steps, and so told 65 parties of their refunds up to 2 s late. Nothing was half done, and the [cause is not known](separate-machines.md#too-few-machines).

### Method

Every figure is a single run with a fresh seed, TLS and fsync, and passed every check unless it says otherwise. Nine machines had 4 cores and the others 2, which makes 450. Six drivers had 4 each, and `bench` 8.
All were virtual machines with 4 GB a core, joined by software tunnels that use the same cores and take 2 ms for a round trip.
Their processors can differ twofold, and other tenants took about 12 of the 450 cores. [Operations](../docs/operate/operations.md#separate-machines) explains the commands.

```sh
./tidewater workload full sample --rate 40000 --seconds 10
./tidewater provision --network sample/ledgers.csv --traffic sample --hosts-file hosts.csv --listen 0.0.0.0 --dir net
tidewater host start HOST --dir net                      # on each host
tidewater driver --running net --listen 0.0.0.0:7300     # on each driver
./tidewater workload full-spikes work --network net/ledgers.csv --rate 66000 --seconds 300
./tidewater bench --workload work --running net --drivers D1:7300,D2:7300,... --out results --every 10 --warm-up 30 --reads 100
```

The hosts were listed in three sites. `bench` and the drivers had `TIDEWATER_JAVA_OPTS='-XX:MaxGCPauseMillis=30 -XX:+UseTransparentHugePages'`.
Cores are the nodes' own, once warm. A fault's figures are for the trades instructed in the worst ten seconds that begin within 3 s of it. In long workloads they come from one trade in two or four.

### The rate held

`full-spikes` for 300 s. About 4% of the trades offered cannot settle, and every run settled 100% of the ideal count. One second in ten has twice the traffic of the others.

| Commit | Offered | Settled a second | Wait: p50, p99, worst | Worst p99 of ten seconds | Reads: p50, p99 | Cores |
|---|---|---|---|---|---|---|
| `5036f500` | 54,000 | 51,690 | 346, 644, 2,223 ms | 871 ms | 135, 345 ms | 81 |
| `5e4ef14f` | 66,000 | 63,129 | 387, 789, 2,780 ms | 882 ms | 154, 464 ms | 83 |
| `5e4ef14f` | 66,000 | 63,136 | 364, 758, 2,137 ms | 865 ms | 152, 414 ms | 81 |

These are all the five-minute runs. No higher rate was tried, since a workload holds at most 20 million trades. Nor was 100,000 for two minutes, whose spikes would be half as much again as the [ceiling](#the-ceiling).
The first release had a p99 of 1,117 ms at 13,000 a second, on [an earlier set of such machines](separate-machines.md#earlier-runs).

### The ceiling

| At 66,000 a second, on 216 machines | Measured | What these machines allow |
|---|---|---|
| The cash root's loop | 0.56 of a core, or 8.9 µs a trade | About 113,000 a second at that cost. Past capacity it reaches about 120,000, as its entries fill |
| What its leader sends | 324 Mbit/s, or 640 bytes a trade | 740 to 1,150 Mbit/s over four connections: 145,000 a second or more |
| All machines | 172 cores: 83 in the nodes, 27 in the tunnels, 11 taken by other tenants, and the rest in the kernel and other programs | 450 |

**The roots' loops** set the ceiling, and the spikes at 66,000 reach it. It is about four fifths of what the slowest measured link could carry. More machines would not raise it.
[The journal](separate-machines.md) has the earlier runs and the options that were tried.

### Footprint

Resident memory is `VmRSS`, with the [options](../docs/operate/memory.md) that `provision` writes, after five minutes at 66,000 a second. `up` gives every unpacked replica the first kind.

| Process | How many | Median | Largest |
|---|---|---|---|
| Serial collector and quick compiler | 1,821 | 119 MB | 171 MB |
| A root, a hub or a large institution, which takes its heap at the start | 180 | 1,229 MB | 3,328 MB |

The limit for a quiet replica is 250 MB, and the aim 150 MB.

On 216 machines the network starts in about 40 s. Funding 2 million sub-accounts takes 30 s with 2.4 million holdings, and 55 s with 15.5 million.
The limit for starting and funding is three minutes, and the aim one, which separate machines **miss**.
