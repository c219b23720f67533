# A rebuild holds all its evidence on the heap

## Found by

Reading, when the rebuild was written.

## How it showed

No run has failed. A busy root with a backup that is a day old would need gigabytes.

## Cause

All testimony is gathered, and then booked in one log entry.

## Fix

Once all is heard, the leader logs steps of at most 2,000 settlements (`Booking`). They name each one's holder, post the children's in the order of the links, and put the ledger's own in suspense. The last entry is left with what was in flight.
The ledger takes no testimony and gives none meanwhile, so its neighbours see the same as if it were one entry, and the model is unchanged.

**Part is open.** All the evidence is still gathered on the heap first. And one entry still grows with the loss in these cases:

- The other root lacks the trades too, so that each must be sent to it.
- A child answers late. Until then, each later word also walks that child's settlements.
- An institution's last entry reads once through its suspense, to compare the totals.

| Design for the heap | Obstacle |
|---|---|
| Book each of a parent's pages as it comes | The child's position for each posting comes later, so the two must be asked in step. A neighbour that changes its leader, or is lost in turn, then says it all again |
| Ask every witness for one range of cut-offs at a time | A child that is being rebuilt too answers from its own evidence, so the whole branch must go range by range. A neighbour on 0.4.0 cannot be asked so |

Neither was built. An institution's unclaimed legs would stay on the heap under either.

## Test

`RebuildTest.noEntryOfARebuildGrowsWithWhatWasLost`. Every test of a rebuild takes three steps an entry, and restores a snapshot between entries. `whatARebuildKeepsOnTheHeapDoesNotGrowWithWhatWasLost` is expected to fail.
