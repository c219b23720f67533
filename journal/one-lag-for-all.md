# One lag for light and busy ledgers

**Decision: a `PONG` says whether its route is busy, and on a busy route every ledger counts the lag, whether or not anything settles.** A light ledger loses its slack when what it starts does not settle, and asks for the lag sooner. [The manual](../docs/internals/overload.md#lag) has the rules.

This ends lateness and expiry in the cold starts that we modelled, up to twelve times the capacity. It does not make a cold start quick, and the busiest ledgers still refuse more than their counterparties.

## The problem

A cold network settled a tenth of its warm rate for 30 s, even with no hints. We traced `full`'s 667 ledgers on 7 cores, offered 12,000 a second by name for 20 s, with no hints in a queue.

| A second | 0 to 5 s | 5 to 10 s | 10 to 20 s | 20 to 30 s |
|---|---|---|---|---|
| The institutions' mean lag, ms | 118 | 493 | 770 | 700 |
| The usual lag that their doors went by, ms | 0 | 8 | 20 | 30 |
| Ledgers that counted as busy, of 600 | 1 | 6 | 3 | 3 |
| Sides started | 5,180 | 2,450 | 2,370 | 2,950 |
| Trades settled | 102 | 637 | 650 | 390 |
| Sides refused, with their retries | 6,700 | 17,100 | 34,900 | 27,800 |
| Boxes and notes, on all links | 0 | 350 | 12,300 | 5,500 |

Two thirds of the accepted sides had a refused counterparty. After the first two seconds the ten busiest ledgers took under a tenth of their sides, and the lighter half took about half. Four things caused that.

- **Nearly every ledger read no lag.** It counted only with 48 sides open, and only in a sample in which something had settled.
- **A light ledger asked late.** It sent a `PING` after 64 messages, which took it four seconds.
- **On a warm network, a light ledger kept its slack,** since it has no line. So it put up with 400 ms more lag than a busy one.
- **Every ledger has the same 32 places.** That is seconds of a light ledger's work, and a moment of a busy one's.

The ten seconds with no new work went on three things: retries, which went on at about the rate at which new sides had come; sides that had started in vain, and their notes; and the compilers, which took 2.3 of the 7 cores throughout.
All 46,920 late answers were refusals. From reading, a client whose batch went unanswered cannot take a 429 as final, and sends it until it is logged.

## When the expired trades were accepted

`bench` now writes that to `expired.csv`. On `5c8981a6e`, a cold start at 6,000 a second let 234 expire. Nine in ten had fallen due in the first 5.3 s. Their later side was accepted a median of 6 s after that, with 18.6 s left to the deadline. So few were last retries.

## What each change gained

One deterministic run of `LoadModel` each, by name, with one hint. Each row adds to the one above. These were drafts, and a cell moves by some points with any small change.

| | 60 ledgers, warm, at twice the capacity: share of it settled; accepted sides that were alone | 100 ledgers, cold, at eight times: settled; expired; told late | The same at three times |
|---|---|---|---|
| Before | 61%; 27% | 1,892; 2,137; 791 | 2,623; 2,598; 2,651 |
| The lag counts on a busy route, and slack goes by what settles | 78%; 15% | 1,879; 1,590; 296 | 3,206; 1,247; 1,104 |
| The usual lag rises twice as fast | 74%; 17% | 1,886; 915; 4 | 3,950; 49; 23 |
| An earlier `PING` | 81%; 13% | 3,745; 2; 0 | 4,918; 0; 0 |
| It also rises behind a line, and follows the lag's peak | 82%; 13% | 4,370; 0; 0 | 4,761; 0; 0 |
| With the thresholds that the older tests allow | 72%; 17% | 4,316; 0; 0 | 4,420; 1; 0 |

## On real processes

`full`'s ledgers, cold, on 7 cores of a machine whose load average went from 20 to 95. **The machine's speed may explain any difference below.** Each row is one run.

| Offered | Build | Settled | Accepted sides that were alone | Accepted and expired | Told late |
|---|---|---|---|---|---|
| 6,000 a second for 30 s | `5c8981a6e` | 73,706 | 30% | 234 | 0 |
| | The last draft, on a busier machine | 65,672 | 26% | 0 | 0 |
| | **As built,** at `2c7ad6b13`, on a busier machine | 28,945 | 41% | 89 | 411, all refusals |
| 12,000 a second for 20 s | `5c8981a6e` | 17,414 | 63% | 3,157 | 62,221 |
| | No hints in a queue | 17,187 | 65% | 500 | 46,920 |
| | The first draft | 28,498 | 51% | 158 | 0 |
| | A second, which ignored a lag over 2 s, and whose commits took twice as long | 4,665 | 64% | 3,329 | 226,171 |
| The same, with deadlines a minute away | The last draft | 125,018 | 23% | 0 | 0 |

**So these runs do not show that the build is better at 6,000 a second.** Its one run settled far less than the old build's, which had a quieter machine. It also holds other changes than the draft did. The two have not been timed in turn on an idle machine.
The first of its expired trades that we read had been accepted on both sides within 2.5 s of the start, with over 22 s in hand.

## What failed

| Try | Result |
|---|---|
| Every ledger always counts the lag | It needs no new message. But a light network that only stalls then left up to 287 of its 324 trades unsettled, against none |
| Only a busy route counts, and not a ledger's own open sides | Behind a slow bank with most sellers away, up to 588 were told late |
| No slack at all | As good in a flood, but a lost site needs it |
| The usual lag falls slowly | The door stopped swinging, and stayed shut after the overload: 8,609 settled against 12,027 |
| Fewer places for light ledgers in a long lag | Up to a fifth more settled with far deadlines, and less with near ones |
| A higher aim for the window, or a steeper door | Up to 90% of the capacity in one load, and 51% in another |
| An earlier `PING` from any command | It showed an internal request to the parent. Only a command that uses the link now sends one |

## The cost

A `PONG` has a marked form from level 4, of the same size. It tells a child that some link above is busy. The earlier `PING` adds one to three to [a thousand plain trades](meter.md).

## What is left

- **A cold start is still slow.** With deadlines a minute away, the last draft settled about 600 a second for 30 s, and later 6,700. For 12 s the ten busiest ledgers took at most 30% of their sides, and the lighter half took nearly all. A window that is a share of each ledger's demand is untried.
- **The thresholds were searched for.** Several older tests lie near an edge. With 23 messages before an early `PING` they all pass, and with 20 or 24 some do not. `OnePartyTest` is among them, since the place of a `PING` in a batch differs between a house and its funds.
- **Admission has more constants, not fewer:** this adds five and removes none.
- **A sudden slowdown still outruns the door.** With its only follower starved, a ledger let 844 of 20,048 accepted trades expire. Nobody was told late.

## At full size

Each is one run of `full` by name on 32 cores, on a different machine each time. Nobody was late in any.

| Load | Build | Share of the ideal count, % | Trades with one side refused | Accepted and expired | Waited for the host, s |
|---|---|---|---|---|---|
| Cold, 25,000 a second for 40 s | `5c8981a6e` | 93.6 | 55,000 | 0 | 11 |
| The same | `c5d4a06e3`, with one hint | 94.8 | 46,000 | 0 | 3 |
| The same | `c30ba2111`, with this door too | **60.0** | 285,000 | 0 | **648** |
| 90,000 a second for 60 s, deadlines 20 s away | `c30ba2111` | 24.6, or about 21,000 a second | 1,162,000 | **33** | 22 |

**This door may have made cold starts worse.** The third run's host was badly crowded, so it proves nothing, but the one small run pointed the same way. Time it in turn against `c5d4a06e3`, and undo it if that holds. The flood misses its aims of 40,000 a second and no expiry.
