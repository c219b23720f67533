# Books from an uncovered spell halt if the keeper is late, and never load its run

## Found by

A tester of `recover`, on real processes.

## How it showed

Every machine went back to a snapshot from an uncovered spell, though the ledger had long been covered again. The keeper answered over 1 s late. The ledger halted, and stayed so when the keeper was back.
`recover` offered `--accept-local-loss`, which gave up acknowledged moves that the keeper held.

## Cause

Books that say that they are uncovered wait only 1 s for the keeper. The referee then halts them, and halted books do not ask the keeper again.

## Fix

Not yet. A halted leader should ask the keeper, and refuse to accept a loss while that has a run which these books do not know. Until then, move the halted replicas' data aside and start them again: empty disks wait for the keeper, and load its run.

## Test

`ComebackTest.booksFromAnUncoveredSpellLoadTheRunOfAKeeperThatIsLate`, in `replica`. It is expected to fail.
