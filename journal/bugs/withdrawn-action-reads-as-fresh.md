# Reads of a dividend said more than the ledger knew

## Found by

A tester, in the console.

## How it showed

With its custodian paused, a ledger answered a fresh read with an action that had been withdrawn. Desks were shown unconfirmed positions with no mark. The depository showed `paid` while no holder had any cash.

## Cause

A read asked the parent only while something was open with it, and a notice comes with nothing open. The API had no field for the other two.

## Fix

A fresh read of actions sends a `SYNC` that every ledger passes on up to the depository, from level 4. Actions and entitlements have `unconfirmed`. A ledger that pays in vouchers gives `unsold_vouchers`, and the command prints "paid in vouchers".

Asking the parent for every read of balances while an action is open needed no new frame. But those reads would then fail with the custodian for weeks on end.

## Cost

A round trip to the depository. Such a read fails while that cannot be reached, and each ledger on the way sees that somebody reads.

## Test

`ReadTest.aReadOfCorporateActionsAsksEveryLedgerUpToTheDepository`, `DividendTest.thoseThatPayInVouchersShowHowManyAreUnsold`, and `DividendsTest`.
