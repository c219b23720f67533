# An instruction can expire while its legs are in suspense

## Found by

The simulator's seeds with lost books, while the rebuild was being written.

## How it showed

A root, its custodian and that custodian's client all went back. The root learned from the other root that a trade had settled. The custodian learned that from the root, but not whose it was, and put the leg in suspense. The client's instruction expired.

## Cause

A hub leaves the name of each record's holder with its parent, and the holder knows it too. Both were lost. An institution leaves no name at all, since that would show its parents a split, so losing it together with a fund is enough.
What the old books of either had open is still placed.

## Fix

None. No value is lost: the alarm `suspense` stands at the parent, and `suspense allocate --to @CHILD` passes the leg down. An instruction that is still on hold then claims it.

## Test

`RebuildTest.aFundThatIsLostWithItsInstitutionFindsItsLegsUnaided`, which is expected to fail. `LostBooks` draws no three ledgers in a row, and no fund with funds together with its institution.

## Also open

- `SeedsTest.theCashRootAndABankThatAreRebuiltTogetherLeaveNoDebitInSuspense` (seed 329) is expected to fail. The cash root and a bank are lost, the bank answers late, and a transfer's debit stays in its suspense. The cause is not known.
- `simulate` seeds 260 and 338 also leave something unclaimed in suspense. The cause is not known.
