# Matching by name

**Decision: the taker's ledger chooses a ticket, the issuer's confirms, and the taker's answers. A due trade with a common id first tries a guessed hash, which no match ever uses.** [The protocol](../docs/internals/protocol.md#matching) has the notes.

## The problem

Two desks that each had 2,000 executions from their venue could settle none, because every purchase needed a ticket from its seller. Whoever learned a ticket could take the trade. And a ledger guessed from timers whether a counterparty existed at all.

## Who has the last word

| Option | Notes a trade | Why not |
|---|---|---|
| Both derive the hash, and count equal trades | 0 | It cannot carry the seller's amount or say `matched` early, and the count loses step at a cancel |
| The taker's answer binds both | 2 | This was the first model. A seller can then cancel or amend only with the buyer's leave. If that ledger is down, or never added the card, an unmatched sale is stuck until it expires |
| The same, but the seller may withdraw anyway | 2 | A buyer sees `matched` and then `unmatched`. The model finds it without `SELLER_CONFIRMS` |
| The issuer confirms | 3 | Built first. A seller that was down [bound every purchase that fitted](bugs/silent-seller-binds-purchase.md) |
| **The issuer confirms, and the taker answers** | 4 | Chosen. A cancel waits only for a ledger that fell silent in the middle of this exchange |

An amendment is then no protocol at all: one party ends with no outcome, and another starts under its reference.

## The guess

The first model sent the guessed hash in the ticket, and needed three rules for a ticket that crosses a guess of itself. Now a party whose guess ends takes a hash from its own ledger's key, and those rules are gone. It costs 32 bytes a row.
A second trade with one id and the same terms is not refused. It only does not guess, so no index of ids is needed, and no desk can probe for another's.

### In an auction

By ticket a buyer cannot come before its seller. By name it can, by many seconds when the network is behind. These are runs of `bench` on `medium-auction --rate 1500`, on 8 cores of a busy machine, one each but for the last.

| Each adds to the one before | Burst settled in | CPU a trade |
|---|---|---|
| A guess lasts 5 s and eight lags | 33.9 s, the last tenth by notes at a fifth of the rate | 970 µs |
| It lasts twice as long as guesses now take to settle | 29.8 s | 698 µs |
| Buyers ask first while a quarter of guessed bids come back | 14.5 s, 15.6 s | 535 µs, 548 µs |
| By ticket, to compare | 14.5 s | 543 µs |

The third rule has since [been replaced](bugs/bids-show-a-fund.md).

## Terms

Deadlines need not be equal, since two desks that each say "in ten minutes" never agree. The earlier binds. The tolerance is T2S's, in whole units of any currency, unless the depository publishes another.

Taking the best ticket at once was wrong. Of two equal trades with different deadlines, a purchase took the other's ticket while its own was still on the way, and the late buyer's was then gone.
We first blamed the tolerance, and a wait for a closer amount changed nothing. These are mean shares of the ideal count with no ids, from `BareReplay -DbyName=true -DnoIds=true 3 1 4`.

| Rule | `resale` | `late-buyers` |
|---|---|---|
| Closest amount, then oldest | 80.29% | 93.35% |
| The same deadline first | 87.11% | 93.35% |
| And a fit that is not exact waits a second | 99.89% | 100.00% |

With ids, the worst of four seeds on twelve workloads was 99.71%.

## Funds

A listed party has no claim. A guess is unmatched too, but to end it whenever its account is short would send a dealer's whole flow through notes. To end it when a credit comes would send a note that points to that credit.
So it may wait in line and be tried. It earns no turn, keeps nothing from lower priorities beyond its try, and sits out a long pause with no claim.

A matched counterparty can still be short, held or out of room. That is still judged by the two seconds.

## Bounds

A note that waits is a bit of its row, so a counterparty that reads nothing makes no queue grow. A sender has at most 20,000 offers out to one counterparty, and a receiver raises an alarm at twice that.
If 20,000 are never matched, later ones of that pair wait behind them. A search reads a few rows for each pair of dates, however many trades are equal.

## What a side costs

The aim was a third of an institution's cost, and a guess as cheap as a ticket. **Both were missed** at first. [Later work](cheaper-names.md) narrowed the second. `ApplyCost full 1 30000 20` gave these for both institutions of a trade, in single runs side by side on a busy machine, where about 2 µs is noise.

| Change | By name | By ticket |
|---|---|---|
| As first built | 57.0 µs, 23.7 KB | 41.8 µs, 13.4 KB |
| No regex or tree to find a card, HMAC on the ledger's one digest, allegements counted by id | 49.2 µs, 17.2 KB | 43.7 µs, 13.3 KB |
| The reference kept only among the stored bytes: two live objects for six | 51.2 µs, 17.5 KB | 41.7 µs, 14.0 KB |

The second gained no time. It stays because a checksum now covers the reference. About an eighth of the cost by name is notes, for the few trades that are still unsettled after 5 s.

The profile is flat: no method has 4%. By ticket, reading and looking ahead take 25%, the relay, book and postings 20%, vetting and starting 24%, the party's later steps and its outcome 12%, and timers 9%.
An entry has 17 inputs, and 600 ledgers take turns, so we think that much of this is each ledger's own objects going cold. A party's records are still rows of the relay, and each step still makes handles and messages. One row for both was not tried.

## Room for reissues

The model keeps its slices and reissues. A party changes its hash, amount and times in `Naming.matched`, and a listing keeps the first hash, by which notes name the trade.
