# One line for sales, purchases and notes

**Decision: every party waits in one line for a place in its route's window, and is refused only if its turn would come too late. By name, both ledgers refuse the same trades first.**
[The manual](../docs/internals/overload.md) has the rules. They replace [the window that refused sales](pacing-by-window.md) and the payers' line.

## The problem

By ticket, refusing a sale keeps its purchase out too. By name it does not, and [the network collapsed](bugs/overload-by-name.md): purchases filled it while their sales were refused, and their guesses then fell back to notes that nothing paced.
We taught `LoadModel` to trade by name, and it collapsed in the same way.

## What each step gave

Three times the capacity for 28 s, by name with common ids, with all processors as the limit. Capacity is that of bids, and READY alone gives 88% of it. "Lost" were taken on both sides and expired.

| Each adds to the one above | Share of capacity: 6 institutions; 30 or 40 | Lost |
|---|---|---|
| As it was | 41%; 40% | 38; 537 |
| One line, with a window of 2.5 s, and a wait allowed by rank | 72%; 67% | 0; 1,029 |
| A window of 1.5 s, filled over a second | 73%; 65% | 177; 177, but none in a slow spell |
| Ranks are learnt from what settles, and who has waited does not bid | 81%; 67% | 89; 127 |
| A place is kept for eight lags, the wait is judged by what settles, and a late retry is refused | 85%; 79% | 0; 1 |

On real processes, `medium --by-name` was offered 30,000 a second for 30 s, on 8 cores of a busy machine. These are single runs, and the second was before the last call was added.

| | Settled | Rate | Told late | Lost |
|---|---|---|---|---|
| Before | 155,126 | 3,206 | 203,453 | 17,439 |
| After | 459,457 | 10,687, and never under 8,400 | 0 | 66 |

## An auction

`medium-auction --rate 1500 --by-name`, on the same cores: 225,000 fills settled in 15.8 s, and none was refused. **Its first second settled 554, against 1,450 before it.** Each later second was above 1,450.
With distant deadlines the whole flood is taken at once. That seems to fill the loops, and leaders changed. The next step is a share of each loop's turn for new requests, while a ledger has a line.
At full size [it collapses](bugs/auction-by-name-collapses.md).

## What failed

| Guess | What we saw |
|---|---|
| If a party keeps its place while its counterparty has not started, ledgers stay in step | They held each other up. With places kept for 8 s and no growth, the lag was often 0 and 53% to 59% settled |
| A place that times out counts as work done | It rewarded the ledgers that had taken most one-sided trades: 66% |
| The losses come from long lines | Nearly all were retries, taken in their last seconds as the line emptied |
| The window should grow only while the lag is under 125 ms | Real processes show that much with cores to spare, and an auction took 10 s to regain its rate. It is now 250 ms |
| The window can go when the queue has | The refused came back together, and 3,763 parties were told late |

| Not built | Why |
|---|---|
| The seller's ledger decides, and tells the buyer's by a note | No side would be taken in vain, but a note costs about a third of a trade, just when there is least to spare |
| The cash root publishes one threshold | One client's flood would get everybody refused alike |

**The price is a longer wait.** In a lasting overload a trade now waits up to half of its time, where a sale used to be refused after two seconds.
