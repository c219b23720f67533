# Pacing by lag

[Timeout squeeze](timeout-squeeze.md) ended with five controls: a window at C, a crowded flag, surges, queueing and the replica's backlog. They were last
in `2438b98`. Each judged load from how long locks took, or how many there were. Once commits were paced, a healthy trade took 400 to 700 ms, and a spike
looked like a flood. None of them saw a date open. Lag replaced them. The rates on this page later gave way to [windows](pacing-by-window.md).

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Carry it in `ALLOWANCE` | That bounds open EXPECTs, a stock. Absent buyers would use it up with no load at all, and two crowds that start in different orders would wait for each other |
| Keep only C's window | It lost before. It cannot tell a crowd from a bystander under the same bank, and does not slow a flood of EXPECTs |
| Time each ledger's own locks | No new message, but it hears four round trips late, and hears nothing while the other side is absent |
| Credit returned from the root, link by link | Truly self-clocked. But a hop that passes on its children's requests shows its parent how traffic divides below it |
| A ping on each link, whose answer brings the lag above | It measures the queue itself, whatever the protocol's steps. The longest hop, not the sum, so that deep ledgers are not starved |

The ledger's part went from about 830 lines to 530, of which 124 are C's plain queue and the reading of layout 1. The replica's backlog stayed, since no ledger can see
that queue, but it must now stand for 1.5 s.

## In virtual time

`experiments/overload/model JAR CASE 12 ALL_PROCESSORS 5000 15`; the spike is at a capacity of 40,000 with 35 ms commits. Refusing is free here. The old controls
are `6adc42a` reverted. The last column has bids, which raise the capacity but which a date's crowd does not use.

| Case | Old | `6adc42a` | `b1071df` |
|---|---|---|---|
| A second at 120% of capacity, among seconds at 60%: p99; sales put off | 6,790 ms; 73,893 | 875 ms; 0 | 735 ms; 0 |
| Three times capacity: settled; accepted and then expired | 62%; 50,751 | 101%; 0 | 97%; 0 |
| A 3 s stall: waits are under 1 s after; put off | 0.3 s; 0 | 0.9 s; 6,181 | 1.7 s; 7,262 |
| A date between two ledgers: rate; bystanders' p99 | 106%; 6,240 ms | 88%; 870 ms | 74%; 645 ms |
| A date among twelve | 108%; 6,915 ms | 87%; 810 ms | 70%; 825 ms |

The old controls did better in this small stall. A date can pass 100% because its instructions were paid for earlier.

## On real processes

These are all the runs on eight cores of their own, one each, while the machine's other cores, memory and disk were at a load average of 40 to 100.
We did not rerun the old controls here: at `2110c82` they settled 93% to 109% under `squeeze`, on a quieter machine and with a gentler driver.

| Version | `squeeze` | `brief-stall`: last slow trade; lost | `due-at-once`, all and then a pair: rate, bystanders' p99 |
|---|---|---|---|
| `6adc42a`: a crowd aims at 83 ms | | 15.2 s; 16,961 | 111%, 1,392 ms; 80%, 3,042 ms |
| `e4d9e03`: 41 ms, and quicker relearning | 72%, with 4.9 s of work open | | 68%, 832 ms; 126%, 648 ms |
| Sales start from what has settled, and aim at 125 ms | | 1.4 s; 6,594 | |
| `b1071df`: aims of 250 and 50 ms; the driver mended; bids | 80%, with 1.7 s open | 1.6 s; 0 | 67%, 1,360 ms; 111%, 690 ms |

A `due-at-once` of the first version on four shared cores gave 955 and 1,579 ms.

- **The roots' link was a blind spot.** In the model the queue stood between M and C, where nobody pinged.
- **The driver lost sales too.** It resent a refused sale only when no new one was waiting, which at the busiest ledger was never. That may be why, under the old
  controls, nearly all sales refused for good were the busiest seller's.
- **Starting from the offered rate was wrong.** On shared processors every hop queues alike, so a trade takes about ten lags. Five seconds of work got in, and while it
  drained the rate unlearned the capacity.
- **Letting go once the lag was low collapsed**, to 67% in the model, because all the refused sales came back at once.
- **An aim of 125 ms for sales swung** between 30% and 160% of capacity in the model.

## A date's crowd swung

With bids the model's crowd took 10.3 to 11.1 s for eight seconds' work, and its rate swung between 20% and 135% of capacity every 1.5 s. The rate learnt in eight aims, which
for a crowd was 400 ms: no longer than a start takes to make its work. It now learns in eight margins, after a quick search, and the pace answers the lag less steeply.

| Aim; first rate; pace with no lag | Model: the slowest of four crowds; bystanders' worst p99 | Real, all and then a pair: rate, bystanders' p99 |
|---|---|---|
| 50 ms; 100; 4 times, as it was | 11.1 s; 885 ms | 67%, 1,360 ms; 111%, 690 ms |
| The same, with slower learning alone | 10.8 s; 705 ms | |
| 62 ms; 200; 2.25 times | | 79%, 488 ms; 74%, 732 ms |
| 83 ms; 200; 4 times while searching | About 9.6 s; 660 ms | 77%, 951 ms; 191%, 1,547 ms |
| The same, searching for at least 1.5 s | | 87%, 1,326 ms; 93%, 802 ms |
| 62 ms; 250; 2.25 times, learning twice as fast below half the aim (chosen) | Passes `OverloadTest` | 94%, 576 ms; 130%, 965 ms |

Each real figure is one run, and the measured capacity ranged from 12,000 to 31,000 a second, so the rates say little. We chose by the bystanders.

## Where `squeeze` went

We had guessed at the cost of refusing. A profile put reading and answering the excess, driver included, at about a tenth of the processors. Counters and the collector's log showed two more things.

- **Most refusals went through the log**, 30,000 to 50,000 a second, because batches in flight were each screened against the same credit. `write.Meter` cut that to about 10,000.
  By itself it did not move the result.
- **Every run had some seconds at a fifth to a third of capacity.** In the run that we logged, the kernel then took 30% to 60% of the cores, against 9% otherwise, while G1 grew each heap from 4 GB to as much as 10 GB
  for about 1 GB of live data. Its pauses reached 400 ms, and leaders changed. With a fixed young generation a larger heap cannot help, so `-XX:GCTimeRatio=1` now stops that, and the heaps stayed at 4 GB.

| Version | Share of capacity |
|---|---|
| `c42c09f`, with a profiler for part of the round | 72% |
| The damped throttle, with counters | 70% |
| With the meter, with counters | 74% |
| With the chosen throttle, with a profiler; capacity rose from 25,175 to 35,703 during the run | 60% |
| With `-XX:GCTimeRatio=1`, and no profiler; two rounds, where the others had one | 100% and 104% |

## Still open

- The heap option is untried on the full network, and was not tried without the meter and the damping.
- A crowd loses about two seconds in starting, and takes the longer path through READY.
- After `brief-stall` the last slow trade was due at 1.6 s, 4.0 s and 7.6 s in three runs on successive versions. The damped throttle may recover more slowly, though the model shows no change (1.8 s).

## How lag is measured in 0.4.0

After every 64 messages to its parent, a ledger sends a `PING`, which waits in the same queues. M does the same to C. While there is a queue, or some wait their turn, it pings up to 16 times a second (`link.Lag`).
It also pings for an unanswered instruction that has a priority.

| | |
|---|---|
| One hop's queueing | The round trip less the quickest recent one, or how long the open PING has waited |
| A ledger's lag | The longest of those on a **route**. A transfer's is the way to its own tree's root, and a trade's is both trees and the link from M to C. The `PONG` carries the parent's lags |
| The lag below C | The longest that a child's `PING` has lately reported, up to 1.25 s |
| It is forgotten | After 500 ms without a new PONG. An unanswered PING is given up after 10 s |

Lag follows from the traffic on links, so nothing about an institution's split shows in it.

C keeps a bid that has overtaken its seller's EXPECT for twice the lag below it, on top of a [bid's usual wait](../docs/internals/protocol.md#one-trade).
Otherwise a queue would fail bids, and their retries would lengthen it.
