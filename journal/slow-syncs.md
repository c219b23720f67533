# Slow syncs are not a queue

**Decision: each leader logs how long its syncs take, and pacing excuses a time that came in one jump.** [The manual](../docs/internals/overload.md#lag) has the rule.

## The problem

With syncs of 100 ms for 20 s, [thousands of trades that had been taken expired](bugs/slow-syncs-expire-trades.md), while three quarters of the cores were idle.
We had blamed the line. Printing each ledger's window every second, and the state of each party that expired, showed two causes that the model does not have:

- The lag was 700 to 900 ms. A disk that was not quick was synced on the loop, which then read its sockets once for each sync.
- After 12 s, some ledgers had widened their descents by up to 1.8 s. Their open trades then expired 10.8 s sooner.

## What each step gave

`experiments/spell/run syncs` on `medium --by-name` at 10,000 a second for 38 s, on 8 cores of a busy machine. Each is one run, and adds to the one above.

| | Share of the ideal count | Refusals | Taken and expired |
|---|---|---|---|
| As it was | 64.5% | 216,338 | 8,248 |
| Syncs beside the loop, no widening for them, and four syncs left out of the lag | 77.5% | 123,551 | 106 |
| Six syncs, a window that allows for them, and guesses that last while notes would be too slow | 100.0% | 17 | 1 |
| All that is on this page, as shipped | 99.2% | 3,039 | **56** |

The one had failed twice, so a guess now makes no bid if a failure would leave it no time for READY. Nearly all of the 56 were retries, taken after the spell with under 3 s left.

In the model, by name among 24 institutions. The figures are trades that were taken on both sides and expired.

| Case | Before | Longer guesses alone | And any sync time excused, up to 120 ms | And only a jump, up to 250 ms (chosen) |
|---|---|---|---|---|
| A fifth of the speed for 20 s | 46 | 0 | | 0 |
| The same, because the disks are short of bandwidth | 46 | 0 | **279** | 0 |
| Commits of 300 ms; and trades settled | 17; 14,559 | 0; 14,758 | 0; 23,621 | 0; 23,621 |
| Commits of 750 ms; and trades settled | 417; 12,382 | 338; 12,410 | 0; 16,385 | 0; 23,758 |

## What failed

| Guess | What we saw |
|---|---|
| A PING's trip has four syncs | It has six, since an institution also records each commit before it answers |
| Any sync time can be excused | Where bandwidth is the limit, each trade that is let in lengthens the syncs, which excuses more. The size of a batch does not tell the two apart. How the time grew does |
| Any jump can be excused | Disks whose bandwidth came and went in an overload let whole lines in, and lost up to 17,026. A jump now counts only after 5 s of quick syncs, and not once it has grown by half. Eight such cases then lost none |
| With no queue, nothing need be refused | On a real disk that others were also stalling, 2,684 expired. Most were retries that had been taken with under 5 s left. Such an instruction is now refused |
| A slow spell should have an aftermath, to refuse those retries | An aftermath also applies the window, and `norDoSlowerOnes` then lost trades. One that only refuses is untried |
| When time is short, READY is always safer than a bid | With commits of 750 ms its attempt takes 9 s of the 10 allowed, and 38 trades were lost. So such disks still get bids |
| An idle route's spare places can all count towards what is taken | A flood of trades that need notes lost 13. Now they count only at a ledger that has settled next to nothing |

## When a guess ends

A guess that is right should last, since notes would start its trade again. One that is in vain must end while notes still fit. The outside check lost trades of the second kind on a light network that kept stalling.

- A guess now ends as soon as it is found to fit an offer from its counterparty, which covers an id on one side only.
- While the route lags, it ends early enough for notes, once it has had twice the time that others take. Where many wait in line, it ends only if ample time is left.
- That time is now a mean of two seconds at a light ledger too. It was of sixteen trades, so a healed cut lengthened guesses for 40 s.

The model has 324 such trades, with commits of 80 ms, a stall of 600 ms every two seconds, and no id from three buyers in ten:

| Trades lost, with deadlines | 15 s away | 20 s | 27 s |
|---|---|---|---|
| With guesses that only lasted longer | 50 | 23 | 2 |
| By the clock alone, which is all that serves amounts that differ within the tolerance | 18 | 7 | 1 |
| With the offer too | 10 | 0 | 0 |

So [some are still lost](bugs/near-miss-expires-in-lag.md).

## The aftermath

A window used to stay for 15 s after any long line. It is there for the refused, who come back together, and their number grows with the overload's length. So it now stays for three times that length, up to 15 s.
An idle route's window also grows twice as fast. That brought back the waits that `PacingTest` [had once demanded](loosened-checks.md#one-line-sought-legs-and-one-memory-budget), and the model lost no more for it.

## The simulator

It gave a sync beside the loop up to ten times the disk's time, and the host measured none of it. That did no harm while slow disks were synced on the loop. The extra is now at most 18 ms, as it was for sound disks, and the host sees the disk's time.
