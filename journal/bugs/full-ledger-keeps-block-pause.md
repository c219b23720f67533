# In a nearly full ledger, a block kept a pause that it could not pay

## Found by

Our own reading, while fixing [unfundable pauses](unfundable-pause-blocks.md).

## How it showed

A ledger uses over 75% of its memory limit, and a block of priority 0 pauses. A move then empties one of its other accounts. It stays `pending`, and keeps its earmark until the pause ends.

## Cause

A debit found a block through its lien. A block of priority 0 is not charged for one, so it took one only while there was memory to spare.

## Fix

Such blocks take no lien at all. A debit has the paused blocks in its asset looked at again, in turn and at a pace (`liquidity.PausedBlocks`). That takes one entry for a block, however many accounts it has, and no longer depends on how full the ledger is.

Charging every block for a lien would nearly double what it counts. A compact index from account to block would have long chains, since many blocks name the same accounts.

## Test

`ReservationTest.evenInAFullLedgerAndAmongManyBlocks`.

## Cost

The first 10,000 allocations are checked at once, and then 200,000 a second. So among very many paused blocks, one may stay `pending` for some seconds after a debit.
