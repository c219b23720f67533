# Who decides a trade

*Figures were recorded at `8ca7e6d`.*

## The problem

Tidewater must settle by hash locks with a ladder of deadlines, and leave no trade half done under any pause or partition.
In the textbook protocol each hop pays when it sees the secret and refunds on its own clock. We modelled that
(`model/textbook.pml`), with honest parties and perfect clocks. `model/check --trace MODEL=textbook` prints:

```
Depository   marks its lock HELD
CentralBank  marks its lock HELD
CentralBank  marks its lock PAID
Time         reaches 1
Time         reaches 2
Depository   marks its lock RETURNED
half_done
```

The only fault is that the secret took longer than one rung to travel. If it always arrives within a rung, the same
model is safe. So wider rungs only lengthen the outage that it takes. The cause is that two clocks decide one trade.

## Options

| Design | Result in Spin |
|---|---|
| Each hop decides on its own clock | Half-done in six steps, of 22 states searched |
| C decides, but M refunds on its own clock | Half-done with honest parties, after 4,802 states |
| C decides, but a custodian refunds on its own | Half-done with honest parties, after 50,170 states |
| C decides, and M refunds on a watermark that can overtake the decision | Half-done with honest parties, after 5,647 states |
| C decides, and everything else waits for its word on FIFO links | No fault in any search. The largest in CI has 13.7 million states. |

We took the last. The secret goes up to C, C's log compares the claim with the cut-off once, and the outcome comes
down. C and not M, because the seller holds the secret and claims cash, so the claim arrives there anyway.

The hash still locks every hop, and the ladder still says when each ledger is due to have booked. But a missed rung
raises an alarm and moves no money.

## The price

A ledger that is cut off from C keeps its locks past the deadline, and while C has no majority no trade is decided.
Each of the rows above that lets somebody else time out loses a leg, so we accept late over half-done.

## What the model taught us

- **The secret is not what keeps a trade whole.** Every search of a trade gives the cheater the secret from the
  start, and all pass. Safety comes from READY, which makes the seller the only holder of (H, T) at C. Remove the
  binding or let C repeat a T, and a cheater pays itself under that (H, T) and takes the seller's shares. This is also
  why a retry can keep its hash after a late claim has shown the secret to the seller's banks.
- **A transfer does rest on its secret,** since it has no READY and no second leg.
- **A read must count an open EXPECT.** With locks alone, a third party can pay for the buyer, and the seller is told
  "settled" while the buyer's ledger has not yet heard of any lock.

## Wrong guesses

- We expected a stale read if M never asks C. There is none, because a party is told only when both its legs are
  booked. The ledger still asks, so that freshness does not depend on when the answer is given.
- We expected a bank that reuses an earlier attempt's secret to break a trade. Between honest parties it does not. It
  breaks a transfer, by paying a receiver who was told "expired".
- We expected rule 10 to matter at M. One search did report a stale read without it, but the trace showed a second,
  separate settlement under the same (H, T), which the check had mistaken for the first. We do not count it.
- Outcomes that name no direction passed with honest parties at one custodian, because a root always ends the payer's
  lock first. It took a third party's lock to show the loss.
- A depth limit, meant to keep counterexamples short, made three searches miss theirs. Spin does not revisit a state
  that it first met near the limit. Now only `--trace` has a limit, and it does revisit.

## The size of the searches

Counts are from `model/check --large` at commit `4e86bf6`, by Spin 6.5.2 with exact state storage. Each has two cut-offs unless it says otherwise.

| Search | States |
|---|---:|
| Honest parties at one custodian and one bank, with reads | 1,340,058 |
| The same, looking for endless runs | 1,467,936 |
| Honest parties, three cut-offs in any order, with reads | 280,300 |
| A cheating buyer's whole branch, with any terms | 1,624,206 |
| A cheating seller's whole branch, with any terms | 850,972 |
| A cheating buyer at the seller's bank / custodian | 13,707,564 / 13,071,819 |
| A cheating seller at the buyer's bank / custodian | 9,957,006 / 7,051,999 |
| Two honest parties and a third who knows the secret, with reads | 2,882,636 |
| A securities transfer, with a third party at the same custodian | 1,312,155 |
| A securities / cash transfer, with a third party, any terms and reads | 489,028 / 496,712 |
| `--large`: a cheating buyer / seller, three cut-offs | 2,095,954 / 2,305,760 |
| `--large`: honest parties at one custodian and one bank, and a third party (about 12 minutes) | 58,125,396 |

The searches above leave bids out. These have both paths, and a cheater that also sends tags of its own.

| Search with bids | States |
|---|---:|
| Honest parties, two bids, with reads | 530,836 |
| Honest parties at one custodian | 1,637,245 |
| Honest parties, looking for endless runs | 268,376 |
| A cheating buyer's / seller's whole branch | 695,665 / 1,400,752 |
| `--large`: honest parties at one custodian and one bank | 10,163,566 |
| `--large`: a cheating seller's branch, two bids | 5,672,510 |
| `--large`: a cheating buyer's branch, with any terms | 13,915,689 |

The searches of [rejoining](../docs/internals/model.md#rejoining), at `1e68605`, had 3,185,252 states with one majority acting, and 9,966,692 with all five.

## Clauses that the model can do without

Seven clauses can be removed with no fault found. `--large` runs each, most with two honest parties and a third who knows
the secret.

| Rule | Clause | Why nothing breaks |
|---|---|---|
| 3 | C opens no attempt while it holds a lock for that hash | Attempts have different cut-offs, and each party has only one live. |
| 3, 15 | READY, and a bid, take no used cut-off | Each was needed until [every trade waited for MATCHED](bugs/forgotten-lock.md). M matches an attempt once, so a second one cannot settle. |
| 4 | The seller claims only while its own lock is live | The seller gains. Only a payer who broke the protocol loses. |
| 10 | Roots remember a cut-off that a lock has matched | C never repeats one. Safety needs that or this. |
| 10 | Roots refuse a past cut-off | Its claim is late, so the lock is refunded anyway. |
| 11 | M asks C | A party is told "settled" once both legs are booked, so M has booked by then. If it is told on the first leg, the search finds a stale read. |

## The large searches of 0.4.0

These are the lines of `searches.txt` that only `model/check --large` runs, with the models of `6eee28dd`. They ran three at a time on a busy machine, with 8,000 MB each where the script allows 16,000, and took 24 minutes. The first ran out of memory there, so its row is of a second run with more.

| Search | Result | States | Seconds | MB |
|---|---|---|---|---|
| third party, one custodian and one bank | Holds | 126,739,900 | 1,983 | 9,742 |
| bids: honest, one custodian and one bank | Holds | 10,500,836 | 94 | 910 |
| bids: cheating seller's branch, two bids | Holds | 11,582,432 | 142 | 1,009 |
| cheating buyer's branch, three cut-offs | Holds | 6,715,332 | 75 | 642 |
| cheating seller's branch, three cut-offs, WANTED | Holds | 3,930,795 | 40 | 517 |
| rule 7: WITHDRAW ends a relay's EXPECT | `half_done`, as it must | 8,693,943 | 80 | 749 |
| not caught: C opens an attempt beside a lock | Holds | 11,277,754 | 130 | 977 |
| bids: cheating buyer's branch, any terms | Holds | 22,228,174 | 414 | 2,349 |
| not caught: the seller claims with no live lock | Holds | 6,356,038 | 70 | 625 |
| not caught: C uses a cut-off twice | Holds | 349,639 | 16 | 200 |
| not caught: a bid takes a used cut-off | Holds | 1,481,553 | 28 | 303 |
| not caught: roots forget a matched cut-off | Holds | 16,534,307 | 182 | 1,267 |
| not caught: M never asks C | Holds | 8,128,668 | 80 | 787 |
| not caught: roots take a past cut-off | Holds | 22,414,070 | 251 | 1,699 |
| rejoin: every majority, one restart | Holds | 9,966,692 | 74 | 1,238 |
| rebuild: any three | Holds | 8,050,193 | 35 | 1,279 |
| rebuild after READY: any three | Holds | 7,197,413 | 29 | 1,161 |
| switch: three replicas, four terms | Holds | 16,887,442 | 79 | 1,978 |
