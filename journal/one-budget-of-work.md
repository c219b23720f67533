# One budget of work for a host

**Decision: a host's leaders together may have only about 100 ms of work proposed and not yet confirmed.** Neighbours' messages may use all of it, and clients' batches a quarter. [The manual](../docs/internals/overload.md#a-hosts-budget) has the rules.

## The problem

[A large auction](bugs/auction-by-name-collapses.md) caused elections, late outcomes and expiries that the load model never showed. `medium-auction --rate 2000 --seed 7` repeats that on four cores, with 300,000 fills.
The logs showed turns of 500 to 770 ms on the loops that led institutions, and then stalled links. Each leader could have eight entries of 512 KiB in flight, and a host applies all that its leaders have committed in one turn.

## The options

| Option | Verdict |
|---|---|
| A budget for each turn's proposals | Not built. Turns are short while followers are slow, so many turns' proposals would still commit together |
| A leader stops applying when its turn is long | Not built. Barriers for fresh reads rest on a leader's having applied what is committed. To delay a proposal is always safe |
| A fixed number of inputs in flight | Not built. A cold JVM is many times slower than a warm one |
| Inputs in flight, sized by the host's measured speed | Chosen |

A batch has up to 1,000 requests and cannot be split, so batches wait in one line. Messages can be split, so each leader just has an equal part.

Two more changes deal with the collector, whose pauses of 300 to 480 ms were the longest stalls left. A packed process's young generation is now 96 MiB for each collector thread. And while the budget is stretched, followers wait 550 ms for their leader, or up to 1,100 ms if it has stalled for that long. We did not measure either alone.

## On four cores

Each is one run by name, on a machine with a load average of 20 to 45. Elections are counted from time zero.

| Run | Build | Elections | Told late | Taken and expired |
|---|---|---|---|---|
| The auction | Before | 73 | 512 | 147 |
| The auction | The budget alone | 0, and 11 in the warm-up | 0 | 0 |
| A cold start of `medium` at 6,000 a second, over ten times what it first carries | With the [wake](last-retries.md) | 0 | 0 | 273 |
| The same, twice | And the longer patience | 0; 0 | 0; 0 | 0; 61 |

## At full size

On 32 quiet cores, with the budget and the smaller young generation, and without the longer patience. Each ran twice.

| Run | Elections | Told late | Taken and expired |
|---|---|---|---|
| `full-auction` | **Over 2,000**; 4 | **Some, by at least 6.8 s**; 0 | 3; 14 |
| A cold start at 25,000 a second | 29; 0 | 0; 0 | 174; 419 |
| `--lose-site` at 5,000 a second | | 0; 0 | 0; 0 |

So the budget alone is not enough. The bad auction spent three times as long in the collector as the good one, and had turns of 700 to 1,172 ms. That is why the longer patience was added.

**It was not enough either.** With it and the wake, on a slower host, the auction had about 775 elections, told 1,302 late and expired 44, with only 628 refused. The cold start had no election and told nobody late, but expired 1,221 and settled 59.8%.
`LastRetries` came after those runs, and so did [the causes that the budget had left](long-pauses-and-fair-lines.md).

## The cost

- A leader that falls silent during a flood is replaced up to a second later. One whose process ends is missed at once, as before.
- Between distant sites a host takes fewer requests a second, since each holds its room for two round trips. This was not measured.
- A cancel in a large batch can be refused with that batch.

## Two arguments, checked by reading

- [One leg past the deadline](bugs/one-leg-past-deadline.md). The proof covers only a ledger that hears neither parent. One that has booked its cash leg knows the outcome. It already shows the shares as `expected`, and a fresh look-up says `settled`. To book them would break the equality of omnibus and accounts, so nothing more can be done there.
- [Sudden slowness](bugs/sudden-slowness.md). The proof needs slowness that comes from outside, after the lock. It never covered an overload, which the network brings on itself by what it accepts, nor disks that were already slow.
