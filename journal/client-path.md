# The client's path

What an instruction costs outside the ledger: in the driver, the Java client, and the server's write and event endpoints.
All timings are single runs on a machine that was busy with other work, so differences under a fifth mean little.

## The problem

At `daf203f` the driver took 85 µs a trade, and held every trade and holding as objects: 12 GB for 15 million.
HTTP and JSON took 28 µs in the nodes. On separate machines, the largest institution's trades waited a minute at 26,000 a second.

## The driver

No network at hand carried 100,000 a second, so `experiments/client/DriverCost.java` replays against mock ledgers, over TLS, in a second process.
They accept after 30 ms, and tell the outcome 300 ms later, in turns of 25 ms. Real answers make more kinds of work, so this is a lower bound.

| `full-spikes`, 12 million trades in 120 s, 8 cores, a heap of 4 GB | |
|---|---|
| CPU a trade | 22 µs, about a quarter of it in the kernel |
| Live heap | 1.8 GB |
| Longest pause during the replay | 12 ms |
| What it added to the mock's 330 ms: p50; p99, spikes included | 36 ms; 97 ms |
| Reading the files; preparing; the ideal count | 22 s; 2 s; 9 s |

| Change | What it gained |
|---|---|
| Trades and holdings in pages of longs, with accounts and assets numbered | 75 and 16 bytes each. The same seed gives the same files as before |
| Rows parsed and spelled on other threads, and both files read at once | Not timed alone |
| Requests made on the clients' loops | The thread that keeps time is a tenth of the driver's CPU |
| Small batches spaced, by up to 50 ms on the full network | See below |
| An array in place of a bit set of waiting buyers, and one of each instruction's ledger | 25 to 22 µs, though only the first run was profiled |
| A fixed young generation, and no heap given back | Page faults were 9% of the driver, and 17% of drawing a workload |

**A request is the dear part, not an instruction.** Against the real full network at 15,000 a second, with batches spaced by 7 ms, the driver took 120 µs a trade: more than before on `medium`.
Most of 600 institutions then send one or two instructions a request, and each request and each write of events costs a TLS record, two system calls and a wake-up, on cold caches.
That cost is nearly fixed for each second, at 1 to 1.5 cores, so the figure for a trade falls only as the rate rises. Spacing bounds it, and is paid for in waiting.
It grows with the rate, so that a light load pays a few milliseconds.

## JSON, or a compact protocol

`experiments/client/CodecCost.java`, in batches of 200 with warm caches. Reading an instruction includes validating it. Nanoseconds to write, and to read:

| | JSON before | JSON now | Compact | Bytes: JSON; compact |
|---|---|---|---|---|
| Instruction | 411; 2,594 | 426; 1,375 | 118; 263 | 327; 186 |
| Receipt | 217; 781 | 227; 375 | 9; 7 | 138; 18 |
| Outcome | 235; 1,321 | 197; 324 | 24; 13 | 112; 32 |
| A trade, both ends | 11.1 µs | 5.8 µs | 0.9 µs | 1,154; 472 |

JSON's cost was mostly not JSON. Jackson prepared a method handle for every record that it made, the JDK's parser of times took a microsecond, and an asset's code went through a regular expression.
With those mended, a compact path would save 5 µs of the 300 that a trade may take, and only 3 of them in the nodes.
It would need a second set of endpoints, errors and documents, so **it was not built**. Hand-written JSON readers were dropped for the same reason.

## The ledger's loop

- A batch of 8 KB or more is parsed, validated, given its secrets and now encoded too beside the loop. The check that it decodes stays, since a logged request that did not would halt every replica, but runs there as well.
- Secrets are drawn 4 KB at a time. Drawing them singly was 11% of the endpoints' CPU.
- A stream that keeps up is served from the outcomes since its last write, and reads no page. Decoding pages was 12%.
- Receipts and events are still spelled on the loop, at 0.2 µs each with warm caches and several times that in place. They are now nearly half of the endpoints' time there. Handing them over would cost a turn's wait, and was not tried.

Ten profiled seconds of `medium` at 15,000 a second on 8 cores, which is more than those cores carried either time. Microseconds for each trade offered:

| | With only the driver's flat tables | With all of this |
|---|---|---|
| HTTP, JSON and the endpoints, without TLS and most of the kernel | 27 | 19 |
| The part of that on the ledgers' loops | 15 | 12 |
| The driver | 42 | 31 |

## The largest institution

Two limits were found by reading, and each has a test in `BusyClientTest`. Neither has been timed on separate machines.

- **A stream sent 500 events at a time,** and at most twice a turn. With turns of 20 ms that is 50,000 a second, and fewer as the loop slows, just when more are due.
  A write now has 500 beside as many as have ended since the last.
- **A loop reads about 1 MB of a connection in a turn,** and one lost packet holds up all of it. The client now takes up to four connections for writes, another whenever each has 128 KB unanswered.

The client already moved its writes and streams to the leader on a follower's hint, so that is unchanged.

## Rows

**Decision: batches of instructions, their receipts and the event stream may be tab-separated rows.** They give the same records as JSON does, so validation is written once. A binary form with typed amounts would have needed its own.

A profile of `medium --by-name` at 14,300 a second gave these, in µs a trade. On 667 ledgers, each request also cost the driver about 60 µs, however few instructions it had.

| | In all | JSON | Validation | Secrets | Encoding for the log |
|---|---|---|---|---|---|
| The nodes' HTTP, before rows | 17.1 | 5.7 | 2.9 | 1.3 | 2.3 |
| The driver, but for its compiler | 18.9 | 5.1 | | | |

`DriverCost` on `full-spikes` by name at 100,000 a second took 21.1 µs a trade with JSON and 12,000 requests a second. With rows, 8,000 requests and no leak detector it took 16.4, and 18.3 in a later run with ticks of 3 ms. **The aim of 15 is missed.**
Those changes were not timed apart, and the nodes have not been profiled with rows. About a third of what is left is sockets and TLS.
