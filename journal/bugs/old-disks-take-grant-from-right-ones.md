# Old disks take the referee's grant, and the right ones then halt

## Found by

A tester of our fixes, on real processes.

## How it showed

A ledger had covered without its referee. It was started on older disks while its keeper and its other parent were away, and served nobody. Its right disks were then put back, and halted as `outdated`.

## Cause

The referee had never heard of the later turn, so it granted that of the old disks.

## Fix

A ledger no longer covers itself while its referee is away. It then confirms nothing that disks with the referee's tag could lack, so either set of disks may go on.
The cost is that an uncovered institution's clients wait for its bank, or for a vouch, even once its keeper is back.

Three ways to keep that cover were weighed, and none was built.

| Way | Why not |
|---|---|
| Read both bookmarks before asking for a grant | A ledger that restarted with its keeper and one parent away would pass on no claim |
| Mark a tag that an unproved start drew, so that the right disks may replace it | Both histories may have put a message at one position of the link to the referee, and links compare only counts |
| Ask for the grant only when there is something to send | Each message, question and timer would have to wake the turn, and one that was missed would hold a claim |

## Test

`AbsentRefereeTest.anUncoveredLedgerConfirmsNothingThatDisksWithTheRefereesTagWouldLack`.
