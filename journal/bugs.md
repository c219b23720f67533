# Bugs

Each real bug that was found, what found it, and the commit that fixed it. Bugs that were put in on purpose, to test the
checks, are in [planted/](../planted). "Reading" means that no run had failed; a test named with it reproduces the bug.

## Still open

On fast machines `scenario squeeze` misses its rate in about a third of its runs, and the cash root's queue can grow despite pacing.
[Timeout squeeze](timeout-squeeze.md) says what is known.

## The ledger

| Bug | Found by | Fixed in |
|---|---|---|
| Two short payers at a root, with funds for one and no EXPECT there yet, each failed and woke the other for ever inside one command, which hung every replica. Joining a line had erased the back-off. | The simulator, as a seed that never ended; `WaitingTest` | `1804e57` |
| A fund's read during an internal trade made its institution send a SYNC to its custodian or bank, if it had an unrelated record open there. That was a trace of the trade outside. | Reading the code against the model; `TradeTest` | `1057757` |
| Three times its capacity collapsed the network: most attempts lapsed, and parties were told after their deadlines ([timeout squeeze](timeout-squeeze.md)). | `scenario squeeze` | `f6829f3` |
| Attempts into a stalled branch could latch the cash root's narrowed window shut. | `scenario stalled-custodian`, then reading | `8765710` |
| The window took about four seconds to notice a flood, and every status call walked all open locks. | `scenario squeeze` on faster machines, and a profile | `6a84501`, `d3555a6` |
| For ten seconds after a crowded READY, an idle ledger refused funded sales that were due in ten seconds. A wait added to the test hid it at first. | The simulator's closing trade; `AdmissionTest` | `cd982c8` |
| The depository's outbox grew without bound while the cash root was down, by a WANTED and an UNWANTED for each buyer. | Reading; `BoundsTest` | `5eb9278` |
| One instruction with a far deadline kept all of its client's later outcomes for up to 32 days, until the ledger refused all work. | Reading; `BoundsTest` | `86fa955` |
| A block of 1,000 allocations counted as one instruction against every limit, and a page of events decoded up to 10,000 blocks. | Reading; `BoundsTest` | `86fa955` |
| Colliding references or ticket hashes, or one ticket cancelled many times, made each instruction pass all earlier ones. | Reading; `BoundsTest` | `86fa955` |

## Replication and links

| Bug | Found by | Fixed in |
|---|---|---|
| Timers on one grid rounded away the election's jitter, so followers split the vote and a failover took 1.6 s, not 1.1. | The first run of a group in memory | Before the module's first commit, `f63864f` |
| Under a steady trickle of entries, followers stayed one entry behind for ever. | `LinkTest` | `a7aa834` |
| Timeouts counted a host's own stall, so one stall shared by a group's hosts unseated its leader. | `bench`, on the overloaded full network | `a27c961` |
| A replica that heard nothing after installing a copy was never visited again, so its timers stopped. | Reading; `RejoinTest` | `028b7ea` |
| A parent far ahead of a child dropped that child's logged messages while its leader counted them as held. The link stayed deaf, even to claims, until the next election. | Reading; `LinkTest` | `6bcacd7` |
| A leader that reached its group but no neighbour kept the lead, so one replica's fault cut off its whole ledger. | Writing the chaos faults; `DetourTest` reproduces it | `d7a6e50` |
| With one replica down, a new leader whose only follower got the term's first entry in a copy never committed it, so the ledger stopped until the third returned. | The simulator, on one seed in 28,000; `ConsensusTest` | `9f84c17` |

## The API and the commands

| Bug | Found by | Fixed in |
|---|---|---|
| Error codes with a one-letter word were misspelled on the wire, as in `not_aleaf`. | `OpenApiTest` | `aa8d083` |
| One client with many connections could fill a replica's heap with unfinished bodies and unread replies, or hold its loop with roll-ups. | Reading the limits together | `bc5d6be` |
| A caller with no token could queue 35 KB for each pipelined request for `openapi.json`, and look-ups of blocks escaped a credential's quota. | Reading; `BadRequestTest` | `00fae09` |
| `follow` never ended when its reader, such as `head`, had gone. | Running it | `e25207c` |
| `down` returned while a killed process still held its ports and its lock. | `UpAndDownTest` | `816dcc5` |
| A replica restarted by hand with `node` was unknown to `up` and `down`, so `down` left it running. | `UpAndDownTest` reproduces it | `f1b37b1` |
| Local networks took ports that some systems hand out themselves, so nodes failed to start. | `chaos`, on other machines | `353fac2` |
| `bench` met a holding with a wrong check digit only after starting the network, and named no row. | Running it on such a workload | `64f5356` |
