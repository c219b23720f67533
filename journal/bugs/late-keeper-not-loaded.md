# Books from an uncovered spell halt if the keeper is late, and never load its run

## Found by

A check of `recover`, on real processes.

## How it showed

Every machine went back to a snapshot from an uncovered spell, though the ledger had long been covered again. The keeper answered over 1 s late. The ledger halted, and stayed so when the keeper was back.
`recover` offered `--accept-local-loss`, which gave up acknowledged moves that the keeper held.

## Cause

Books that say that they are uncovered wait only 1 s for the keeper. The referee then halts them, and halted books do not ask the keeper again.

## Fix

The harm is done by the election, whose entries take the places of the keeper's. So a replica that would go on without its keeper first asks the referee for its tag, before it votes. That answer passes no gate, and is only advice: the first leader's swap is still the proof.
If the tag is not in the best log, the group waits for the keeper, and then loads its run.

A group can still halt beside a keeper that has more: after a wrong vouch, or with books from before its first turn while the referee is silent too. So a halted leader asks its keeper (`LastLook`), and accepts no loss while that is silent or has a run that these books do not know.

Having halted replicas throw their books away and load by themselves would need them to be told from old machines, which halt in just the same way and must not take the run back.

Books from before their first turn at first went on if the referee was silent too, and the simulator rolled a newcomer back that far. They now wait, unless their process has never run.
The cash root asks the depository. It goes on if that is silent, since two roots that start together would otherwise wait for each other.

## Test

`ComebackTest.booksFromAnUncoveredSpellLoadTheRunOfAKeeperThatIsLate` and `noLossIsAcceptedWhileTheKeeperIsSilentOrHasLaterBooks`.
