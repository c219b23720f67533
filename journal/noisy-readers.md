# Noisy readers

How reads are kept from delaying the trades that share their loop.

## The problem

At `daf203f`, sixteen streams replaying from the start took trades' p99 from 55 ms to 1 s, 133 took it to 8.8 s, and a flood of balance pages to 1.7 s.
There were limits, but they bounded the wrong things.

- **A stream's backlog was not metered.** Each stream decoded and spelled 500 events in every turn of the loop.
- **Only a query was metered, and not its answer,** though spelling a page costs as much as reading it.
- **Each credential could take half the loop, 200 ms at a stretch.** Two could take all of it. A trade needs many turns at its institution, and waits out a stretch in each.
- **One step could be of any length.** A quiet client's 10,000 events may lie on 10,000 pages of history. This one was found by reading.
- **Work beside the loop could take every core.**

## The options

| Option | Verdict |
|---|---|
| Smaller shares for each credential | Not built. The sum still grows with the number of credentials. |
| One share for the loop, and 429 once it is spent | Not built. A flood would spend it all, and a light reader would be refused as often as the flood. |
| Every read from a frozen copy, on other threads | Not built. Each freeze makes the loop copy what it next writes, and the cores would still need sharing. |
| One share for the loop, 4 ms at a stretch, with a line for each credential | Chosen (`ReadTurns`). Whoever has had the least goes next. |

A fresh read passes its barrier first and then waits for a turn, since books that have moved on are still fresh. Waiting before the barrier would not do: a barrier releases all its reads at once.
A line refuses a read that is unlikely to start in 250 ms. It judges by the lesser of its last two steps, because an average would turn readers away after one pause of the collector.

A client's own new events are exempt, on one stream, since their cost is in step with its trades. At first only a stream that was wholly up to date was exempt.
One that had fallen behind at 60,000 a second might then never have caught up within its share, so now it falls no further behind, and only its backlog takes turns. That has a test, but was not timed at that rate.

## What it gained

`scenario noisy-readers`: `medium` at 300 trades a second on 8 cores, readers included, while other work loaded the machine. One run of each, so the figures are noisy.
They are the p99 waits, in ms, of the flooded institution's own trades. The changes were not timed apart.

| Round | Before | With turns |
|---|---|---|
| No readers | 315 | 210 |
| 16 streams from the start | 955 | 243 |
| 133 streams | 1,248 | 386 |
| Balance pages | 3,082 | 383 |
| Trees of balances | 1,246 | 224 |
| Listings and status | 612 | 279 |
| Whole listings | 394 | 296 |
| Statements and exports | 354 | 217 |
| Pages of events and advices | 828 | 237 |
| Old references | 235 | 290 |
| All at once | 1,173 | 345 |

Readers pay for it. In six seconds the floods got 120 balance pages in place of 259, 3,848 look-ups in place of 14,379, and 2,206 listings in place of 24,578.

That run failed one check: a refused whole listing waited 2 s for its 429, behind sixteen of each credential's. A credential may now have four waiting, for a second at most.
The next run passed, with p99 from 150 to 290 ms in every round, and 429s after 37 to 253 ms on average.

## What is left

- TLS handshakes run on the loop and take no turns, so a client that opens a connection for every read is not held to the share.
- A download rests between the pieces that it sends. One that searches a long journal and finds nothing does not, and only the limit of eight downloads bounds it.

## How reads take turns

One event loop serves both trades and reads, so reads get a quarter of its time, in turns of about 4 ms. The credential that has had least goes next, so a flood delays
its own reads most. One stream of each client sends new events without waiting for a turn. Whole listings and downloads are written on other threads.
TLS handshakes take no turns, so keep connections open.

`./tidewater scenario noisy-readers` floods one institution with each kind of read, and demands a p99 wait under 500 ms for its trades.
