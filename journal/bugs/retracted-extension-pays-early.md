# An extension that is taken back brings a payment time forward

## Found by

A tester's script, `dividends3/retracted-extension-pays-early`.

## How it showed

A record date was extended past the dividend's payment time, and the extension was taken back. The payment time was then the record time, an hour before the announced one. The same announcement, sent again, was refused.

## Cause

`Depository.recordedAt` takes equal times to mean that no payment time was stated.

## Fix

None yet. The depository would have to store the announced payment time, and get it back in a rebuild. The right holders are paid, and only after `pay`.

## Test

`RecordDateTest.anExtensionThatIsTakenBackLeavesTheAnnouncedPaymentTime`, which is expected to fail.
