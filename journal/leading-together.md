# Leading together

**Problem.** The full network held 25,000 trades a second within a second on machine A and not on B, and was no faster than
`first-settlement`. Profiles were flat, so we timed the parts of each loop's turn instead. Offered 28,000/s on B, a loop turned 260 times a second:
44% of its time went on input, 9% on stepping, and 37% on waiting for its sync. Every loop led a third of its ledgers, so each wrote to all
32 others and synced in every turn, and each acknowledgement queued behind other ledgers' work. The machines are those of [the manual](speed-of-0.1.md).

We had suspected history's writes and snapshots. In runs of 16 s, snapshots took about 1% of a loop's time.

| Design | Commit | Result |
|---|---|---|
| A loop leads all its ledgers or none; custodians and banks have loops of their own | `063b0a2` | Kept |
| A follower acknowledges, and then applies | `68c5d55` | Kept |
| Spares get their batches on one beat, and a host's ledgers agree on the spare | `4d3b46a`, `e32b3f0` | Kept |
| A second look for input before each turn | `eec0f30` | Kept |
| Positions and used attempts in flat arrays | `225479e`, `f570d1f` | Kept |
| A ledger's weight on a loop is its work to the power of 0.7 | `89898f3` | Kept |
| Followers that lag 400 or 500 ms | `fb36df9`, `653afb5` | Dropped |
| More loops, or fewer, with leaders spread | `fb36df9` | Dropped |
| Promoting at the first collection, with 16 collectors | `fb36df9` | Dropped |
| Four looks for input | `653afb5` | Dropped |

The trial commits choose designs by environment variables, and are in the history by a merge that takes none of them.
Their runs are of `full` on B, one each unless two are shown, and were stopped when the load ended, so their books were not checked.
A cell is the range of p99 over the run's periods of 4 s. Only rows of one table are comparable, and only large differences count.

## Who leads where

28,000/s for 16 s, at `fb36df9`.

| Leaders | Loops | Custodians and banks apart | Other change | p99, ms |
|---|---|---|---|---|
| Spread (before) | 33 | No | | 843–1,694; on the machine's first run, 2,923–9,215 |
| Spread | 24 | No | | 1,086–1,869 |
| Spread | 48 | No | | 1,354–1,797 |
| Spread | 33 | No | Lag of 500 ms | 866–1,384 |
| Spread | 33 | No | The collector's change | 947–1,592 |
| Spread | 33 | Yes | | 633–854 |
| Together | 36 | No | | 868–1,520 |
| Together | 48 | No | The machine's second run | 1,983–2,379 |
| Together | 48 | Yes | | 513–779 |
| Together | 42 | Yes | Lag of 500 ms | 554–640 |
| Together | 60 | Yes | Lag of 500 ms | 809–2,583 |

About two thirds of a trade's commits are above the institutions, at 67 ledgers of 667. On loops of their own those turn three to four times as
often. That was the largest step. It is a gain in how one machine is shared, and does nothing for a network in which each replica has a process.

The first runs on a fresh B were always slow, with collections three to four times as long. We took that for the cost of touching
its memory for the first time. Once we wrote to 100 GB of it beforehand, a first run was like the others.

## The turn

32,000/s for 12 s, at `653afb5`, with 42 loops. The host took back 0.5 cores in the second row, and 1.6 in the last.

| Build | p99, ms | Turns a second at the prompt and the spare follower |
|---|---|---|
| All that was kept | 529–673; on the machine's first run, 2,471–6,223 | 215, 72 |
| But followers apply before they acknowledge | 814–881 | 148, 68 |
| But one look for input | 613–895 | 203, 70 |
| But four looks | 473–662 | 221, 66 |
| But a lag of 400 ms | 539–687 | 211, 90 |
| But one look, and each ledger picks its own spare | 1,048–1,551 | 107, 92 |

A longer lag gained nothing that we could see, and would cost more in a failover. Agreeing on the spare has a price: on a shared host
the first follower keeps its place while it answers within 10 ms, even if the other is quicker. A ledger with a host to itself still takes the quicker.

The flat arrays were not timed alone. Snapshots of a root still hold its loop for 50 to 210 ms at 36,000/s.

## Sharing out the institutions

36,000/s for 20 s, at `63add56`. Shared out by work alone, the institutions' loops turned 60 times a second and set the wait, while those of
custodians and banks turned 450 times. The new weight gives institutions a larger share of the loops, and we raised the number from 42 to 48.

| Loops that lead: custodians and banks, institutions | Weight | p99, ms |
|---|---|---|
| 5, 7 | Work | 589–954 |
| 3, 9 | Work | 568–1,397 |
| 3, 11 | Work | 592–1,007 |
| 4, 12 | Work | 681–962 |
| 3, 9 | Work to the power of 0.7 | 559–883 |
| 4, 10 (kept) | Work to the power of 0.7 | 508–632 |

**A wrong guess.** We took 36,000/s to be within reach. [A run of a minute](speed-of-0.1.md#the-highest-rate) fell over after 20 s.

## All together, and what it costs

Three alternating pairs on B, with a fresh seed for each pair and every check. Cells are the median and range.
The last two cases ran side by side, on 16 cores each.

| Case | Figure, ms | `7842c5f` | `cb91253` |
|---|---|---|---|
| `full`, 5,000/s for 15 s, with 200 reads a second | p50 | 180 (157–186) | 110 (103–122) |
| | p99 | 370 (321–495) | 246 (228–263) |
| | p99 of reads | 133 (108–148) | 85 (83–93) |
| | CPU a trade | 3.60 (3.37–3.61) | 3.15 (3.14–3.25) |
| `small`, unpacked, 83/s | p50 | 84 (78–87) | 86 (85–87) |
| | p99 | 133 (126–138) | 138 (135–149) |
| | CPU a trade | 57.1 (53.1–58.3) | 55.8 (55.0–56.6) |
| `medium`, 5,000/s, the depository's leader killed | p99 of the next 10 s | 300 (253–324) | 162 (146–171) |

At 83/s, p99 was 5 to 11 ms longer in each pair. `cb91253` also has other work on snapshots, batches and pacing.

## Not built

- Sending a read's SYNC while its leader is still being confirmed. It might bring reads to their goal, but it changes rule 11, so the model must search it first.
- Looking up a whole delivery's records at once, so that their cache misses overlap. Those look-ups are 10% of the servers' time in `medium`.
- Writing the log past the page cache. One test on a busy disk was too noisy to decide on.
