# Data from before an upgrade erased the marks

## Found by

A tester of our fixes, on real processes, before any release had the bug.

## How it showed

A ledger with no keeper was upgraded, and its data then went back to before the upgrade. It served without a confirmed move.

## Cause

We had put the fingerprint of controls inside the line of a mark. Old data runs under 0.4.0, which took that line for damage and wrote an empty mark over it.

## Fix

The line is as 0.4.0 wrote it, and the fingerprint follows on the next.

## Test

`MarksTest.theLastReleaseStillFindsItsLineInAMarkOfThisOne`.
