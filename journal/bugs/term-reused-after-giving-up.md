# A group that gave up a history used its terms again

## Found by

A check of the [second version of the marks](marks-stop-only-clients.md).

## How it showed

1. After a vouch for old directories, one of the later ones turned up. The other two replicas took its entries on top of their own, and served books that had never existed.
2. A restore that was behind, and never served, erased the marks. The old directories then passed.
3. A replica that crashed during a restore kept its mark, which later stopped the sound ledger.
4. A dated transfer that a timer had settled moved no mark, and on old directories it expired.

## Cause

A group that went back elected the lost history's terms again, so one position named two entries. Its marks then had to be dropped, and there was no right moment for that. Only a client's request raised a mark.

## Fix

A group that goes on without a marked entry starts 1,000 terms past it. Its log is then later than the lost one and than every mark, so no mark is ever dropped, and a disk of the lost history stops as diverged. Any outcome raises the mark. The fixed skip was [later replaced](rolled-back-vouch-reuses-term.md).

## Test

`OldDirectoriesTest.aDiskFromTheHistoryThatWasGivenUpIsNeverSplicedIn` and the three tests after it.
