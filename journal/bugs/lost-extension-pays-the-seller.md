# A rebuilt depository paid by a record time that it had moved

## Found by

A tester's scripts, `dividends3/lost-extension-pays-the-seller` and `dividends3/lost-extension-is-silently-undone`.

## How it showed

The depository extended a record date, and was rebuilt from an older backup before the record. It had the extended calendar again, but the old record time. The seller in a trade within the extension was paid.

## Cause

The depository took a moved time back only from a notice of the record or of the payment. It dropped its children's copies of the [second announcement](extended-day-misses-dividend.md).

## Fix

During a rebuild it takes such a copy, before it books the lost settlements. A seal does not say which of two announcements is the newer, and the calendar returns only after the rebuild. So the payout then waits for `confirm` at the depository.

No child need have the new time, if each is lost or cut off too. So the depository also follows the calendar that the cash root gives back, as it follows one that it publishes. That may come too late, or be out of date itself. So every action that is not yet recorded at a rebuild waits for `confirm`, if its record time is at its day's cut-off.

That misses an action that was announced in the lost span under a cut-off that was new too, and then moved again unheard. The calendar in the backup has neither time.

## Cost

One `confirm` for each such action, whether or not the cut-off had changed.

## Test

`RecordDateTest.oneThatLosesItBeforeTheRecordTakesItBackAndAwaitsItsOperator`, and the three after it.
