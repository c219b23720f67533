# Reads around a dividend let the custodian count accounts

## Found by

Testers' scripts, `secrets/entitlements-count-accounts` and `secrets/leave-shows-positions`.

## How it showed

The custodian got one `SYNC` for each 1,000 holders that were listed. Those of `leave` showed how long each of its steps took, even for a security that the ledger never held.

## Cause

Near a payment time, every fresh read of securities asked the parent.

## Fix

Only the first page of entitlements asks. A read of balances asks only about an action in which the ledger has a position, and `leave` reads the actions as they stand. A `leave` that runs while its own dividend is due still shows its steps.

## Cost

None.

## Test

`DividendTest.butNotAboutAnActionInWhichTheLedgerHoldsNothing`, and the two scripts.
