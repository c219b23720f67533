# A ledger that upgraded after a record time paid the wrong holder

## Found by

Testers' scripts, `runbooks/upgrade-pays-wrong-account` and `runbooks/upgrade-pays-wrong-child`. A review had read it in the code.

## How it showed

A ledger ran 0.5.0 at a record time, shares changed hands, and it upgraded. It paid the new holder, with no alarm. A custodian could also close a child that was still owed its dividend.

## Cause

Books of 0.5.0 have no times of their last postings, so today's balances passed for the positions.

## Fix

[A payout needs proof](../proof-of-positions.md). Books that are taken over from any earlier release, or from its backup, count as having booked settlements up to that moment. While settlements are in doubt, a custodian pays none of its own accounts and closes no child, and `leave` does not finish.

## Cost

A dividend that is recorded and unpaid at an upgrade from 0.6.0 may need a `confirm`.

## Test

The first three tests of `DividendProofTest`, and `aCustodianThatHeardLateClosesNoChildBeforeItsPositionsAreConfirmed`.
