# The wait for an absentee starts again

## Found by

A search of 12,000 contests against `NaiveAllocator`. Contest 8604 fails.

## Cause

Another instruction is paid while an absent payer's first lock is out. That starts the 2 s again, and one with under a second left expires.

## Fix

None yet. A payer's patience could be taken from its account when it locks, and not at its refund. That is untried.

## Test

`NaiveWaitingTest.aPaymentBesideAnAbsentPayersLockDoesNotStartTheWaitAgain` is expected to fail.
