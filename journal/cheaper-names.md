# What a trade by name costs beyond a ticket

**Decision: a counterparty is one row, each derivation is one keyed hash, and a pair's first offer rides in its call. A trade by name is now as quick as one by ticket, but still dearer.**

## The problem

On 32 idle cores, `full-spikes` at 50,000 a second cost 704 µs a trade by name and 498 by ticket, and only tickets kept up.

We guessed that the hashes were the cost. They were a sixth of the difference in `ApplyCost full 1 30000 14`. **Two thirds was notes, for the 4% of trades that never settle.**
Among 180,000 pairs, most of those were the first of their pair, so each also paid for a set-up.

## What each change gained

Counts are exact. Times are samples of 4 ms in that profile, or with `-DnoIds=true` at 20,000 a second for 10 s, where every trade goes by notes. They are single runs on a busy machine, which was about a fifth slower for the later ones.

| Change | Before | After |
|---|---|---|
| The first offer rides in the call. Notes for a new pair's one offer | 4 | 2 |
| A buyer waits a second for its ticket before it offers. Trades a second in `OverloadTest`'s flood with no ids | 408 | 421 |
| Those two, and acknowledgements that wait about a second, not 100 ms. Notes and boxes a trade at the depository | 0.68 | 0.51 |
| The same with no ids | 13.3 | 11.1 |
| Keyed SHA-256 in place of HMAC and AES, whose key was expanded for each note; four draws from one hash. Samples with no ids | about 500 | about 200 |
| A tree of terms for each counterparty, with plain comparisons. Samples in `Matching.seek` with no ids | 189 | 89 |
| Names in one array and keys in one row, and no channel until a pair speaks. Samples in finding a card and guessing | 176 | 135 |
| All together: KB allocated at both institutions, with no ids | 76 | 46 |

Two costs no longer rise with a backlog. A call was repeated after a second, and shut the boxes of the one before, so no pair could be set up until its repeats were slower than the round trip.
Now the earlier boxes stay open, and every repeat waits eight lags longer. And a rebuilt ledger read every listing once for each counterparty. Neither was timed alone.

## On real processes

`experiments/speed/profile` on 102 ledgers at 7,000 a second, on 8 cores, at `46355999`, one run each. `experiments/speed/compare` shows where two profiles differ.

| | By ticket | By name |
|---|---|---|
| p50 and p99, ms | 232, 338 | 212, 301 |
| Nodes' CPU a trade, µs | 555 | 580 |
| Of which applying | 226 | 257 |
| The compilers | 25 | 57 |
| The driver's CPU | 113 | 100 |

Of the 31 µs in applying, finding the card takes 5, guessing 8, and the notes of those 4% the rest.

On 32 idle cores at `81cdd9bd`, which has much other work too, `full-spikes` at 50,000 a second settled 100% of the ideal count by name. It cost 569 µs against 542 by ticket, and both had a p99 of about 2.7 s.

## A call that carries a body

A hop can keep a call and send it again, so a call used to give only boxes. Now its body is believed if neither side has heard from the other.
A rebuilt ledger is in that state too, and could believe an old call. Its answer then counts a body that the sender never sent to this epoch, so the sender draws a new epoch and both start again.
`mailbox.pml` loses a body without that rule, and also if a side that has written to a box believes a call.

## What failed, or was not tried

| Idea | Result |
|---|---|
| A box for the answer with each body | 3% more in the flood with no ids. Dropped, since one search of `mailbox.pml` no longer ended |
| Remember a pair's largest backlog | No gain |
| Set every pair up in advance | Not tried. It is 1.4 million boxes at the depository, and a guess needs none |
| Several bodies in a note, naming a trade by 8 bytes | Not tried. Five notes might become two for a busy pair, but in `full` a pair seldom has two bodies at once |
| Keep the guess alive beside the notes | Not tried. A late buyer would then need two notes and no wait. A trade that never settles would gain little |

Faster notes made `OverloadTest` lose nine trades, which were accepted with 20 to 125 ms left. Soon after a queue, one with no common id and under a second left is now put off.
Refusing it as too near was wrong: the simulator showed that this also refused a dated trade in its day's last second.
With no id, a trade is still 75 inputs against 32, and three crossings of the securities tree slower.
