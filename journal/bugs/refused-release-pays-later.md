# A refused release paid later

## Found by

A tester of the core, on real processes of `0593de84`.

## How it showed

A paused follower kept one copy of a release. A second copy got 409 `not_approved`. The payment was approved and stayed held, and the first copy then released it. The same went for `counterparty_revoked` and a new card.

## Cause

Those reasons can go while `hold_revision` stays the same, so the copy still fitted.

## Fix

Such a refusal uses up the revision. The check for approval moved from `Oversight` to `Controls`, beside the other refusals of a release.

The cost: a program must look again before it tries again.

## Test

`FourEyesTest.noCopyOfARefusedReleaseActsAfterTheApproval`.
