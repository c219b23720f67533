# Cheaper roots

**Decision: a venue keeps everything in its relay's records, and has no table or timer of its own for a usual trade.** With [the hubs' savings](flat-hubs.md), the cash root applies a trade in 0.66 of the time that `209e52e2` takes, and the depository in 0.70, when their entries are replayed. `race --roots` against 0.5.0 gives 0.75 and 0.71. A prototype had reached 0.38 and 0.42, so that aim is missed.

## The problem

Every trade passes both roots' loops, and applying was 84% of each. A trade at the cash root touched two records, two places in their index, two timers, a decision and a used attempt. A bid that came before its seller also had a row, an index and a timer of its own. Waiting for those lines of the cache was a fifth of the time.

The prototype was a second path with one row for a trade. It had no refunds, timers, limits, counts or snapshots, and postings of its own.

## How it was measured

`race --roots` gave the same digests of outcomes, balances and messages before and after the first change. For small steps its entries were recorded once, and builds took turns at replaying them in one JVM. Two copies of one build differ by up to 5%.

## What each change gained

| Change | Cash root | Depository |
|---|---|---|
| A waiting bid or an early lock is its own record, so `Bids` and `EarlyLocks` are gone. Timers follow from the records, with one bound for 32 slots. A root indexes a lock beside its receiver. A second's used attempts start with the last second's room | 0.91 | 0.90 |
| The hubs' savings, which the roots share | 0.81 | 0.77 |
| The lookahead makes no handles. The cash root loads no holdings, and the depository no decisions | 0.95 | 0.99 |

The second row is what is left of 0.74 and 0.69 in `race`, so it is less exact. The first row's parts were not timed apart.

A bound that has gone stale costs a reading of its 32 records when its time comes. So the first expiry in a crowd of two million EXPECTs may read them all, which we estimate at 40 ms.

## On real processes

`root-load` offered 40,000 a second, with all seven processes and the mocks on four cores of a busy machine. Those cores were full and the loops were not, so this does not show a root's limit.

| | Settled a second | The cash root's leader, µs a trade on its loop | Its followers |
|---|---|---|---|
| `209e52e2`, one run | 22,500 | 12.8 | 8.9; 9.5 |
| `f3179b2f`, two runs | 28,500; 29,000 | 10.0; 9.5 | 6.3 to 6.7 |

That is about 1.3 times as many, and the aim was 1.65. A leader still sends about 1,200 bytes a trade.

In one short profile, applying was 60% of the leader's loop, and reading and checking pages of history for the keeper's base was 4%. That could move to another thread.
A lone root also runs with the compiler's [limits for a cold start](cold-starts.md), which cost about a tenth once it is warm.

## What is left

Each row took one part out altogether.

| Without | Cash root | Depository |
|---|---|---|
| Seals and memos | 0.84 | 0.93 |
| Postings | 0.90 | 0.89 |
| Used attempts | 0.97 | 0.95 |
| The rows' checksums | 0.97 | 0.99 |
| Loading ahead | 1.37 | 1.24 |

## What lost, or was not built

| Idea | Why not |
|---|---|
| A table of the venue's own, with both sides in one row | It would touch about 18 lines of the cache in place of 25, and we estimate 0.85. Rules 6 and 7, allowances, withdrawals, listings and testimony would each be written twice. Not built |
| Used attempts as 64 bits | At most 5%. Replicas must agree on every collision, so it needs a logged key. A rebuild also reads these attempts back, to tell which had ended. Not built |
| `Cipher.update` in place of `doFinal`, with the chaining cancelled | 0.93 in one run, and no gain in the next |
| Writing a seal's input before the posting, so that AES need not wait for those stores | 1.05 and 1.10 |
| Stretches of 48 or 256 inputs | No gain |
| `-XX:InlineSmallCode=12000` | **A wrong guess.** It gave 0.80 once, and nothing when run side by side. Two JVMs differ by a tenth by chance |

## Why a root's loop is never full

At their limit the loops are only 70 to 83% busy. To see why on four cores, applying was made to sleep 9 µs for each input, and entries were cut to a sixth. The cash root's leader then applied for 68% of the time.

- For 8 to 18% it had no messages waiting. The mocks keep a fixed number of trades open, and pause for fixed times, so their trades travel in waves. That part is the rig's.
- For 14 to 23% it had messages waiting. That includes its other work, and its waits for a core.

We guessed that the leader stops and waits. It applies all eight entries in flight at once, proposes nothing meanwhile, and then idles until the next has reached the disks.
With slices it proposed between entries. That settled 16,900 a second against 16,200, in one run each, and the shares did not move. It was not shipped then, and [a later look](roots-at-their-limit.md) found that the followers need them too.

The refunds at the limit are not traced. `root-load` now counts them by leg, and the few that we saw were all bids. From the code: an entry takes from each link in turn, so a busy bank's queue falls behind a quiet one's, and a bid waits only 250 ms for its seller. Real children's pings lengthen that wait, and their parties try again. The mocks do neither.
