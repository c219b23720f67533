# Locks outlast their deadline at a ledger that is cut off

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

A ledger that cannot reach its parents shows the trade as overdue, and keeps the lock.

## Cause

It cannot tell a settlement from a refund.

## Fix

None is possible, by the argument in [one-leg-past-deadline](one-leg-past-deadline.md).

## Test

`KnownIssuesTest.noLockOutlastsItsDeadline`, in `ledger`. It is expected to fail.
