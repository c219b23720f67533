# An allegement had no unmatched instruction behind it

## Found by

`simulate --seeds 70001-70700` at `c52189c4`. Six seeds failed. We suspected `MatchJudge`, but it was right, and the ledger had two bugs.

## Causes and fixes

| Seeds | Cause | Fix |
|---|---|---|
| 70230, 70235, 70501, 70687 | A listing has one timer. A ticket that was only a close fit used it for its second look, so it outlived its expiry by up to a second | The second look comes within a quarter of the time left. We first only made the timer the earlier of the two, but the full wait also [expired trades](../seeds-of-0.4.md) |
| 70288, 70298 | After a channel's restart, a matched seller offers its ticket again, in case the buyer's ledger has lost the trade. A buyer's ledger that had already settled it took that for a new offer, and nothing withdrew it before the deadline | The seller's confirmation follows the offer. It names the hash that settles, so a ledger that has used that hash drops the offer. A seller that has offered again also withdraws when it ends |

By our reading, accepting the second kind could not buy twice, since a taker refuses a hash that its ledger has used.

Withdrawing alone would have left the allegement for as long as the seller waited for its second leg. Counting the repeated offer among a pair's 20,000 would have let matched trades hold up new offers, so it has a flag of its own.

## Tests

`StaleAllegementTest`, and `RebuildByNameTest.aSaleThatIsAllegedAgainToItsRebuiltBuyerIsWithdrawnWhenItEnds`.
