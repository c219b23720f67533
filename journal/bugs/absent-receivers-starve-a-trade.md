# Payments with absent receivers starved a trade

## Found by

A check of the clients' record.

## How it showed

An account of 100 had ten payments of 60 whose receivers were on hold. A purchase of 80 expired after 60 s, with all 100 available throughout.

## Cause

A woken payer locks with no sign of its receiver, so its earmark counted as used and never lapsed. Each refund funded the next payer, whose pause kept the account earmarked. And in a rival's last 2 s, pauses were no longer hurried for it.

## Fix

A refund makes way for more wake-ups, as a lapse does, though not for the retry of one that has failed. A covered rival in its last 2 s is funded whatever its equals' pauses keep.

## Test

`ReservationTest.paymentsWithAbsentReceiversOnlyDelayAPurchase`, and the test after it.
