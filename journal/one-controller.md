# One line, one window and one rule

**Decision: every side that must wait does so in one line for each route. A refusal goes mostly by the lag, which both ledgers of a trade see. A purchase that has waited still bids.** [The manual](../docs/internals/overload.md) has the rules.
They replace the crowd's window, the queue of stranded sides, the spell and its wake, the learnt ranks and the replica's table of last retries. Those were last in `eecf645c`.

## The problem

By name an overload settled at 60 to 85% of capacity, and every new load had brought a new control. We counted each kind of message for each settled trade in `LoadModel`, at two and three times its capacity.

| Where the capacity went | Inputs, beside a plain trade's 26 |
|---|---|
| A purchase that had waited, or met a lag of 250 ms, never bid | 7 |
| Sides whose other side had been refused | About 2 |
| Their guesses turned to notes, or sent hints. A first note between two ledgers costs calls, boxes and acknowledgements | 1 among 6 ledgers, and up to 13 among 24 |

Two ledgers refused different trades because each went by its own line. That is a few dozen sides at a light ledger, and so mostly noise. Their lags were equal to the millisecond.

## What each change gained

Shares of capacity by name with ids, each from one deterministic run. Each row adds to the one above, though small constants moved between them.

| Change | The cash root is the limit, at three times | All processors, at three times | Long turns among 24 ledgers, at twice |
|---|---|---|---|
| As it was | 67 | 78 | 72 |
| One line and one window, with the old rule | 67 | 79 | 65 |
| A purchase that has waited bids, and sellers go first | 87 | 81 | 59 |
| The rank stretches the usual lag, every purchase bids, and a guess that was nearly refused sends no notes. No learnt ranks | 84 | 81 | 84 |
| The rank stretches up to four times, and the wait counts less | 92 | 86 | 89 |
| As built, with the margins that the tests of losses demand | About 88 | About 82 | About 78 |

The best row let up to 61 accepted trades expire. At twice the capacity among 12 ledgers, with deadlines 25 s away, the share went from 85 to 95.

## On real processes

`bench --by-name` on `small`, with the quick compiler only, on four cores of a machine that others were using. **Its speed varied by half between runs, so these rates do not tell the builds apart.** The old build is `eecf645c`, and the new one `7c5845cf`. Each figure is one run.

| Load | Old | New |
|---|---|---|
| 4,000 a second, about twice the capacity: settled a second from 5 s to 30 s | 1,979; 1,853 | 1,979; 1,647; 2,618 |
| The same: accepted and expired | 0; 0 | 0; 0; **6** |
| 2,000 a second, about the capacity: p99 | 5,967 ms | 2,343 ms |
| The same, with three cores taken away for 12 s: share of the ideal count; slowest 5 s | 66%; 62 a second | 75%; 457 a second |

Nobody was told late in these. Taking cores away did not make the old build lose a trade. A cold `medium` at fifteen times its capacity did: 37 expired, and parties were told late. The new build has not had that run.
A draft with a shorter reserve settled 2,830 and 1,961 a second, and lost 1 and 14.

The six were sent as the overload ended, between the deepest funds. From reading, they were late retries whose other sides had turned to notes. When the wake ends, thousands of vain guesses turn to notes together, and the host's turns then took 500 ms. [That has since been taken up](backlog-or-overload.md).

## What held back work that could be carried

Each was found by reading. None was timed by itself.

- **A line moved at no more than 1,000 sides in an entry,** which was the pace of tidying. With commits of 50 ms that is 20,000 a second, and the target's largest institution has 29,000. Each side that settles now earns one more step.
- **A side that waited lost its bid,** and so kept its place twice as long. The window follows what settles, so that made the line longer.
- **A host's budget left it no slack.** It was one confirmation's worth of work, at a speed measured on the small entries that the budget itself had caused. On separate machines with a site cut off, hubs kept messages waiting for seconds beside half idle loops. The budget now grows while work waits and the host is idle. It also counts the time that a leader spends applying in `Host.receive`.

## What failed

| Try | Result |
|---|---|
| Keep the learnt ranks beside the usual lag | 78, 77 and 84, against 84, 81 and 84 without |
| Buyers need 15% more time than sellers, since a vain bid costs more than a vain EXPECT | 83, 79 and 79, against 86, 80 and 82. Vain sales doubled, and vain purchases hardly fell |
| A reserve that ignores rank, added to the wait | Whenever it decided, both ledgers refused at random: down to 47 |
| A mean of the wait beside that of the lag | No better than the present wait |
| A reserve that fades with the usual lag | Retries with 14 to 130 ms left were taken as a stampede began. It now lasts as long as the wake |
| Leave the sides that are under way out of the wait | Behind a slow bank 416 to 1,119 were lost by ticket. It is left out of the ranked delay only |
| An urgent side counts only those ahead of it | Late retries passed the line and pushed it past its deadlines |
| No floor from the best recent rate | With commits of 750 ms, 1,362 were lost against 17. Two other changes were in that run |
| A last call at eight lags | It lost more behind a slow custodian: 2,674 against 725 |
| Every fill of an auction bids | A third of the bids failed, since light buyers start long before a large seller. A purchase that has waited 3 s now goes by READY |
| Hints while there is a line | They took a tenth of an auction's capacity |

## What is left

- **The aim was a thousand lines fewer, and it is about 590.** `CrowdedOut` shares a parent's room for EXPECTs, which is a stock and needs rounds that both sides know. It stays, as do `SlowSyncs` and `NoteRates`, which only measure.
- **Several cases of `LoadModel` lie near an edge.** A change of a quarter in one constant often moves one from no loss to a few. Run all three of its test classes after any change.
- **No rule at the door can know of a slowdown that comes later.** A cold start at twelve times what the model carries still loses about 330 trades of its first 1.5 s, where it lost 665.
- **A refused side is still parsed and given its secret.** Only the replica's two further passes over each batch have gone.
- An auction's fills still settle by READY. A bid that waits at C for a seller who is in line is untried.
