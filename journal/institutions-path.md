# A cheaper path at institutions

**Decision: put off all filing that a usual side never needs, and keep one path. A trade by name takes 0.72 to 0.75 of its time at `6aef3980`. The gate was 0.7 and the aim 0.5, and both were missed.**

## The problem

Institutions do 70% of all applying. After [the split of `trade`](shape-of-trade.md) a profile of their part of `race` showed one large piece. Each guess was put in two trees and three counts, and taken out unread: 13%. No other method had 4% by itself.

## Results

Each row is one `race` against `6aef3980`, on four cores of a busy machine. The times move by a factor of two with its load, so use the ratios. Those move by about 0.02 from one run to the next. They include the [relay's and the book's savings](flat-hubs.md), which were made meanwhile.

| Workload | Build | Institutions, µs a trade | Ratio |
|---|---|---|---|
| `eighth`, by name | `e12ed0e1` | 113.9 to 82.9 | 0.73 |
| | `37355b8e` | 108.5 to 78.0 | 0.72 |
| | `46e1b8fd`, which also has wide notes | 108.5 to 81.9 | 0.75 |
| | `5a5b93af` | 108.8 to 79.6 | 0.73 |
| `eighth`, by ticket | `46e1b8fd` | 46.8 to 39.7 | 0.85 |
| `eighth`, with no id | `46e1b8fd` | 136.8 to 117.7 | 0.86 |
| `medium-auction`, seed 5, by name | `46e1b8fd` | 78.4 to 54.7 | 0.70 |

Outcomes and balances kept their digests in every run, and none of these changes moved the digest of messages. Level 3 and wide notes did. `race` has no limit of capacity, so the auction shows many open guesses and not an overload.

## What each change gained

Each is against the build before it, in one race by name. A gain under 2% is within the noise.

| Change | Commit | Gain |
|---|---|---|
| A guess is indexed by its id alone, until a search needs more | `abb86ced` | 13% |
| One order of age for all of a table's sweeps. A listing is found by its instruction's slot, with no index by number | `a713deda` | 4%, and 2% in another run |
| `Fixtures` stops at parts that are seldom used, 814 objects for 1,129, and lists them through `VarHandle`s | `44370585` | 6%. Most of that was the listing, which is now also done less often |
| Side fields, in instructions and listings | `9e03272f` | 0.5% |
| Likenesses are counted only when a desk asks. Loops replace streams in a search | `e29921c3` | 1% |
| A posting's page and proof are loaded ahead. An internal trade is answered from its row. A ledger keeps one lookahead. A locked side skips the review of its terms | `4921cc86` to `fa4c1733` | 3% together |
| The archive's indexes are asked before a search is made. Vetting by name makes no closures | `81b4c52f` | None |
| Any listing whose id is its own stays out of the trees, also one that is offered or alleged | `37355b8e` | 2% |

`81b4c52f` stays because it also stops a repeated request from decoding a whole page of outcomes. That was 2.5% of applying in a profile of an overloaded `full`, and it was not timed again.

### Filing late

A search by common id can only find listings with that id, and nearly every id is on one listing. So a `TermsIndex` keeps such a listing in a flat index, and tests it directly. It files a pair's listings in its tree when a search has no id, or wants neighbours.

Reads search too, so replicas differ on what is filed. Three things follow.

- A search must give the same answer either way. A second listing with the same id puts both in the tree.
- The memory limit counts three likenesses for each unmatched instruction, filed or not. That is a little more than before.
- One search may file all of a pair's listings, so at most 8,192 of a pair wait in each index. A page of allegements from many pairs may file many times that, once.

The prototype filed all of a pair's guesses at any search. A busy pair is searched every second, so that would have kept much of the cost.

### Side fields

A row's rare fields lie before its first word. One bit says whether any is set. Until then they are not cleared, loaded or checked. They replace the tables of side records in the first design, and no owner's code had to change. They gained far less than the 2% that we expected.

## What lost, or was not built

| Idea | Result |
|---|---|
| One agenda, with one comparison for each command | As a bound, timers were polled only before an entry's first command. That gained nothing: 83.0 µs against 83.4. So owners still are polled, and no counter of changes was built |
| Work out the guess while looking ahead, so that all which its hash names is loaded early | 67.7 µs against 67.3. The patch is in `experiments/guess-ahead` |
| The parallel collector, in case G1's fences were the cost | 63.3 µs against 64.7, in JVMs side by side |
| Allocation that prefetches further, and for writing | 70.7 µs against 64.7 |
| No answer at the replicas that drop it | Not built. It is 0.7% of the profile |
| No listing at all for a guess | Not built. It would save about 2%. A read would then make listings at one replica, which snapshots and sweeps must not see |
| No claim on funds unless somebody waits | A usual side took none already |

We guessed that polling, handles and closures were the cost. Removing them gained nothing that we could measure. What gained was touching fewer tables.

## What is left

| Part | % of the institutions' time |
|---|---|
| The 4% of trades that never settle: notes, lines, reviews and endings | 22 |
| Loading ahead, and `Fixtures` | 17 |
| Booking two legs, with their postings | 11 |
| The relay's records, and the messages that it sends | 8 |
| Vetting, and looking for the reference | 7 |
| The archive, and ending | 6 |
| Decoding commands | 3 |

The first row is the best next step. In `eighth` 2.9% of trades are short, and each matches by four notes after its guess has ended. That costs about 400 µs, since its code is cold and a third of it has not been optimised yet. Each guess that does not settle also wakes five times. Fewer notes or wakes would change the protocol or its timing, and the privacy of a shortage depends on those.

In a profile of an overloaded `full`, a taker sent its `HINT` again at each review. Notes were over a tenth of applying there, and most that we could trace were hints. That is unchanged, so a backlog still makes a trade dearer there.
