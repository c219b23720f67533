# Many payments with no receiver keep funds from a ready one

## Found by

A check of the fixes to liens and memory.

## How it showed

An account covered one payment. Many with a priority, whose receivers were on hold, kept it from a ready transfer of priority 0 until that expired.

## Cause

Each made way only [after its own 15 refunds](absent-party-holds-funds.md), and one that stood in line collected none. A retry that met another's lock also went back into the line, and came out with a new pause and a new lien.

## Fix

The wait is bounded for the one that is held back, by a [pass](../liens-and-passes.md). A refused payer whose funds others have only locked or earmarked skips a retry, and joins no line.

## Test

`AbsenceTest.manyPaymentsWithNoReceiverMakeWayToo`, and the contests of `NaiveWaitingTest`.

## Cost

A payment with a priority that had to wait behind another has less than 20 s of its own for a late receiver.
