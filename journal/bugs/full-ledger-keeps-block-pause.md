# In a nearly full ledger, a block can keep a pause that it cannot pay

## Found by

The fixer of [unfundable pauses](unfundable-pause-blocks.md).

## How it showed

A ledger uses over 75% of its memory limit, and a block of priority 0 pauses. A move then empties one of its other accounts. It stays `pending`, and keeps its earmark until the pause ends.

## Cause

A debit finds a block through its lien. A block of priority 0 is not charged for one, so it takes one only while there is memory to spare.

## Fix

None yet. Charging every block for a lien would nearly double what it counts.

## Test

`KnownWaitsTest.aBlockThatCannotBePaidLeavesItsPauseInAFullLedger`. It is expected to fail.
