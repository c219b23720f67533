# A restore switched four eyes off

## Found by

A tester of restores, on real processes.

## How it showed

The rule was set after the backup, and a move was rejected under it. After the restore the same move was booked, and a new payment settled with no approval.

## Cause

The rule was only in the books, and the precautions after a restore did not doubt it.

## Fix

A ledger that may have lost a restriction [comes back drained](../lost-controls.md), until an operator has entered it again and run `resume`. That costs one more step after such a loss.

## Test

`LostControlsTest.itComesBackDrainedUntilAnOperatorResumesIt`.
