# A settlement date ignored priorities

## Found by

A check of bounds.

## How it showed

Two purchases had one date, and cash for one. Priority 0 settled because it was older, and priority 9 expired.

## Cause

Timers that were due together fired by age, and the first to start took the funds.

## Fix

They fire by priority and then by age. One that starts on a date or a release takes a lien, so that a lower one with a quicker counterparty does not pass it.

## Test

`ReservationTest.aDateOpensForTheHigherPurchaseFirst`, the test after it, and `NaiveWaitingTest`.
