# Many payments with no receiver keep funds from a ready one

## Found by

The tester of the fixes to liens and memory.

## How it showed

An account covered one payment. Many with a priority, whose receivers were on hold, kept it from a ready transfer of priority 0 until that expired.

## Cause

Probably that each makes way only [after its own wait](absent-party-holds-funds.md), and the next then takes the funds. We have not confirmed it.

## Fix

None yet.

## Test

`AbsenceTest.manyPaymentsWithNoReceiverMakeWayToo` is expected to fail.
