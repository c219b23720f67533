# The wait for an absentee starts again

## Found by

A search of 12,000 contests against `NaiveAllocator`. Contest 8604 failed.

## Cause

Another instruction is paid while an absent payer's first lock is out. That starts the 2 s again, and one with under a second left expires.

## Fix

A payer takes its patience from its account's doubt when it locks, so the end of that doubt gives it no more. One that first locks after the payment has a new 2 s, as the manual says.

## Test

`NaiveWaitingTest.aPaymentBesideAnAbsentPayersLockDoesNotStartTheWaitAgain`.
