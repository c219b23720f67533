# A settled payment was listed as a fail

## Found by

A tester of the core.

## How it showed

The payer started in the day's last moment, and the receiver was 0.2 s late.

## Cause

The receiver recorded its fail, and then claimed the lock that was on its way.

## Fix

It declines a lock once its day is over, as it does after a deadline, so both sides record the fail. Recording it only once the EXPECT had ended would settle a few more, but a ledger that was cut off would show no fail meanwhile.

## Test

`BusinessDaysTest.aPaymentWhoseLockComesAfterTheLastStartFailsForBothSides`.
