# An idle ledger needs objects that a lifecycle rule has deleted

## Found by

A tester of what the system assumes of other standards, on real processes of `f7c1955e`.

## How it showed

With the rule that the manual allows, a ledger that had had no posting of late gave no audit export, and raised `store_damaged`.

## Cause

`Journal` forgot old pages only at the end of a checkpoint, and began none without a new posting.

## Fix

While it has pages in the store, a ledger sets a timer for each step of its retention clock, and forgets by that clock.

## Test

`ShippingTest.anIdleLedgerNeedsNoObjectThatIsPastItsKeepingTime`.
