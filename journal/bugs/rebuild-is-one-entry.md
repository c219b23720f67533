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

A hub or a root now also [books and forgets](../rebuilding-in-step.md) its children's settlements while it hears them.

**Part is open.** These stay on the heap until the end: all of an institution's settlements, those of a ledger's own accounts, and those of a neighbour that is excused, lost too or on 0.5.0. And one entry still grows with the loss in these cases:

- The other root lacks the trades too, so that each must be sent to it.
- A child answers late. Until then, each later word also walks that child's settlements.
- An institution's last entry reads once through its suspense, to compare the totals.

An institution's legs wait in suspense for its desks' claims, so it needs a suspense on disk.

## Test

`RebuildTest.noEntryOfARebuildGrowsWithWhatWasLost`. Every test of a rebuild takes three steps an entry, and restores a snapshot between entries. `RebuildInStepTest.whatARebuildKeepsDoesNotGrowWithWhatWasLost` covers hubs and roots. `RebuildTest.whatAnInstitutionsRebuildKeepsOnTheHeapDoesNotGrowWithWhatWasLost` is expected to fail.
