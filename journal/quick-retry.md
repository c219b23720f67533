# Retrying without waiting for the cut-off

*Figures were recorded at `8ca7e6d`.*

## The problem

An attempt fails whenever a party turns out to be short between its EXPECT and its lock, which is routine for a dealer
whose cash serves many trades. The first design let C open the next attempt for a hash only after the last cut-off had
passed. That is up to ten seconds for each failure, and a trade near its deadline has no second chance at all.

To state this without real time, one search stops the clock and demands that the trade settles or uses up every
cut-off. The waiting design fails it after 46 states (`model/check --trace SLOW_RETRY=1 PROMPT=1`).

## Options

| Design | Safe | With the clock stopped |
|---|---|---|
| Wait for the last cut-off | Yes (164,002 states, honest parties) | Stalls |
| Retry at once under the same cut-off | No: half-done after 39,436 states | not searched |
| Retry at once under an unused cut-off; the seller waits for GONE at T | not searched | Stalls after 42 states |
| Retry at once under an unused cut-off; the seller withdraws when short or refunded | Yes, in every search of [the model](../docs/internals/model.md) | Passes (10,653 states, three cut-offs) |

We took the last, and checked it before the ledger was written. In the ledger's tests a declined trade settles within
10 ms of simulated time after its buyer is credited (`TradeTest.aDeclinedAttemptIsRetriedInMilliseconds`).

The second row passes with honest parties, so it is an easy mistake. A cheater settles (H, T) with itself at C, and
DECIDED starts on its way to M. C then offers the same (H, T) to the seller, whose lock reaches M first. M settles it,
and the seller has no cash.

## The cut-off need not grow

Near the deadline every attempt is capped to the same T, so a rule that T must increase would leave no room to retry.
The model lets C pick any unused cut-off, earlier or later. With three, every order passes: 280,300 states for honest
parties with reads, 2.1 million with a cheating buyer, and 2.3 million with a cheating seller. So C steps back by a
millisecond for each retry.

## Costs

- C keeps each used (H, T) until T passes, so memory grows with failed attempts and not only with trades.
- WANTED can be stale. C may open an attempt for a buyer who has just declined, and M then refunds the seller's lock.
  That wastes a cut-off, which is why the stopped-clock check allows "used up every cut-off" and why parties back off.

## A wrong guess

We thought that C must wait until its last lock for the hash had ended. Removing that clause changes nothing in 2.5
million states with a third party present: what keeps attempts apart is that each has its own cut-off.
