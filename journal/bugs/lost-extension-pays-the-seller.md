# A rebuilt depository paid by a record time that it had moved

## Found by

A tester's scripts, `dividends3/lost-extension-pays-the-seller` and `dividends3/lost-extension-is-silently-undone`.

## How it showed

The depository extended a record date, and was rebuilt from an older backup before the record. It had the extended calendar again, but the old record time. The seller in a trade within the extension was paid.

## Cause

The depository took a moved time back only from a notice of the record or of the payment. It dropped its children's copies of the [second announcement](extended-day-misses-dividend.md).

## Fix

During a rebuild it takes such a copy, before it books the lost settlements. A seal does not say which of two announcements is the newer, and the calendar returns only after the rebuild. So the payout then waits for `confirm` at the depository.

The old time still stands if no child of the depository has the new one. That needs every child to be lost or cut off too.

## Cost

One `confirm` for each such action.

## Test

`RecordDateTest.oneThatLosesItBeforeTheRecordTakesItBackAndAwaitsItsOperator`, and the test after it.
