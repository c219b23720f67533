# Pacing commits, and resting

**Problem.** With each replica in its own process, a network made about as many commits at 83 trades a second as at 500: a leader proposed whenever its last entry had
committed, so commits filled every core. One entry in flight also tied a ledger's rate to its round trip. And an idle replica took 11 ms a second, which over 2,001 is 22 cores.

Figures are single runs on 8 cores of a machine that was otherwise overloaded, so differences under 15% mean little.

## The beat

`small --unpacked` at 500 trades a second. Every ledger in it is busy, and many routes are six deep.

| Build, each on the one before | Servers' CPU a trade, ms | p50, ms | p99, ms |
|---|---|---|---|
| 0.1.0 | 14.1 | 149 | 258 |
| [Our own Raft core](failover.md) | 14.2; 14.4 | 158; 164 | 261; 271 |
| One beat of 15 ms, with eight entries in flight and a window of 65,536 | 9.7 | 277 | 389 |
| (The same with 25 ms, not kept) | 7.6 | 471 | 631 |
| Beats of 5, 12 and 40 ms by place; four batches a second for the spare; no heartbeats on connections | 9.0 | 278 | 433 |
| Napping until the beat | 7.7 | 286 | 429 |

One beat for all was the wrong shape. On separate machines nearly all commits were at the 600 institutions, at about 1.7 ms each, while the roots had room and every trade waited there
several times. Minimising cost for a given total wait gives each ledger a beat that falls with the square root of the traffic through it. We chose by place and not by measured
rate, because a busy leaf and a quiet hub have the same rate, and only the hub lies on a long route.

Pacing is paid for in waiting wherever a ledger is busier than its beat, even if cores are free. `small` at 83 trades a second had a p50 of 295 ms with the 15 ms beat, while it was being profiled;
0.1.0 had about 45 on a quiet machine. A burst allowance spares quieter ledgers, and clients' batches use none of it, or a script that sends one request at a time would get 25 a second.

## Packed, it gains nothing at the ceiling

`medium` at 12,000 a second, in 12 loops:

| Beat, ms | Servers' CPU a trade, ms | p50, ms |
|---|---|---|
| 15 | 0.55 (profiled); 0.58 | 469; 821 |
| 5 | 0.56 | 312 |
| 1 | 0.53; 0.55 | 187; 266 |

We had expected a gain. But a full loop's turns are long already, all that a commit needs was about a fifth of the profile, and a hop within one host waits a whole beat. So shared hosts get 3 ms, which only bounds
a loop that has time to spare.

## Where a paced commit's time goes

Under the quick compiler, 58% went to handling packets, spread thinly: Netty 24, the kernel's sockets and polling 13, decoding and stepping 17, and TLS 4. Syncs took 16% and applying 11%.
So we cut wakings, not copies. A transport of our own might save 12%, and one connection for both directions a third of the segments. Neither was built.

## Resting

A group with nothing ahead now beats every 2 s, since a client or neighbour that needs it says so. Connections lost their heartbeat and two timers each, for a receipt that answers traffic only.
The mean over the 45 replicas of `small` fell from 13.4 to 4.7 ms a second, and the loop's wakings from 30 a second to 8. That includes the roots, which never rest, and a compiler still at work (3.7 and 1.0).
The median replica takes 2.7 ms a second.

## The beats of 0.4.0

An entry holds all that is waiting, up to about 512 KiB: first neighbours' messages, from each link in turn, then clients' batches.
A few bytes can name a large block, so its messages, and its batches, each also stop once the blocks that they name have 20,000 allocations. A batch is never split.
A tick is logged only when a ledger's timer is due, so an idle ledger writes nothing.

A commit costs packets, syncs and wake-ups however little it holds, so a busy leader commits on a **beat**, and holds work until the next one.

| Ledger | Beat, ms | Longest hold, ms |
|---|---|---|
| A root | 5 | 5 |
| A custodian or a bank with children | 16 | 16 |
| An institution with funds | 50 | 20 |
| Any other | 125 | 65, less 10 for each level that it is deeper than three |
| One that shares its host, and with it the beat | 10, or 40 at an institution with no funds | The same |

While the nearest live majority is 8 ms or more away, both are a quarter of that.

A quiet ledger proposes at once, and so does a busy one when hundreds of messages are waiting. Up to eight entries may be in flight.

Three more things save processor time:

- A leader that has a host to itself **naps** until its beat, and then reads all its input at once. It stays awake for fresh reads.
- A commit needs only a majority, so the other followers are **spare**, and get their entries in batches. An event stream there runs up to 400 ms late. A follower that has just forwarded a write or a read is not spare, and nor is any while commits are slow.
- A spare that has had no client for 4 s applies its log in batches, so its metrics can be over a second late.
