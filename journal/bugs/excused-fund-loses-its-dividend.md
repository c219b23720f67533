# An excused fund lost its dividend

## Found by

A tester's script, `runbooks/excused-fund-loses-its-dividend`.

## How it showed

An institution lost a delivery to its fund, and was rebuilt without that fund. It paid a later dividend to the account that had delivered.

## Cause

An absent witness counted only for a record time within the lost span.

## Fix

[A payout needs proof](../proof-of-positions.md). It counts for as long as it is absent.

## Cost

Payouts need a `confirm` until the fund answers or is closed.

## Test

`DividendProofTest.orAFundThatMayKnowOfALostDeliveryIsStillAbsent`.
