# An extension that is taken back brings a payment time forward

## Found by

A tester's script, `dividends3/retracted-extension-pays-early`.

## How it showed

A record date was extended past the dividend's payment time, and the extension was taken back. The payment time was then the record time, an hour before the announced one. The same announcement, sent again, was refused.

## Cause

`Depository.recordedAt` took equal times to mean that no payment time was stated.

## Fix

The depository keeps the announced payment time for as long as a moved record time has overtaken it. A rebuild finds it in the backup's terms.

No notice carries it. So it is still lost if both the announcement and the extension lie in a lost span, and the extension is taken back afterwards.

## Cost

One stored time for each such action.

## Test

`RecordDateTest.anExtensionThatIsTakenBackLeavesTheAnnouncedPaymentTime`, and the test after it. The next shows what is still open, and is expected to fail.
