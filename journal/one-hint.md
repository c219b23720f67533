# One hint for each guess

**Decision: a guessing taker sends at most one `HINT`.** Its listing has a bit for that. To send none in a queue settles a little more, but lets more trades expire whose amounts differ. That patch is in [`experiments/no-hints`](../experiments/no-hints).

## The problem

A queue makes every guess seem short of time, so each review sent another hint. In [a collapse](the-leap.md#a-collapse-and-its-hints), mail was over half of all messages, and four hints in five were repeats. Hints come from sides that have been accepted, so no refusal stops them.

## The options

Each cell is one deterministic run of `LoadModel` by name, with four buyers in a hundred absent. It gives the trades that settled when all amounts agree. In brackets are the accepted trades that expired when one buyer in fifty states a cent more.

| Load | A hint at each review | **One hint** | None in a queue |
|---|---|---|---|
| 60 ledgers at twice the capacity, with long turns | 20,726 (164) | 21,609 (160) | 23,216 (346) |
| The same, where all processors are the limit | 21,215 (192) | 21,154 (193) | 22,463 (338) |
| 24 ledgers at three times | 31,210 (487) | 31,483 (498) | 31,525 (588) |
| 24 ledgers at twice what the cash root carries | 27,086 (243) | 26,708 (248) | 26,265 (371) |
| 60 ledgers, cold at four times | 10,033 (61) | 10,512 (60) | 11,081 (80) |
| 60 ledgers in a spell at a quarter of the speed | 11,410 (114) | 12,106 (127) | 12,854 (133) |
| Mail, as a share of all messages | 3 to 19% | 1 to 11% | 0 to 5% |
| A light network that keeps stalling, where all amounts differ: expired, of about 320 | 0 | 0 | 154 |

With none in a queue, three older tests of that light network fail. So one hint halves the mail and costs almost nothing, while none would trade one bug for another.

One hint is not enough by itself. Among 100 ledgers, a cold start still lost thousands until [the door was mended](one-lag-for-all.md). On 32 cores, one cold start at 25,000 a second settled 94.8% of the ideal count, against 93.6% before.

## What else was tried

These ran with a draft of the new door, in the first load above, and in a cold start among 100 ledgers at eight times the capacity.

| Hints in a queue on a busy route | Twice the capacity | Cold |
|---|---|---|
| One, as shipped | 25,377 (154) | 3,797 (60) |
| None | 25,570 (291) | 3,985 (72) |
| One, once the guess has lasted eight lags | 25,221 (139) | 3,835 (68) |
| The same, even from a side that was nearly refused | 24,601 (37) | 2,997 (116) |

The last row saves most near misses in a plain overload, and deepens a cold one. A first note between two ledgers opens boxes all along both routes, and cost about as much as a whole trade on real processes.
