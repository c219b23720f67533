# A resumed cursor missed events after a restore

## Found by

A check of restores.

## How it showed

A client resumed at event 5 of books that a restore had lost. It got 200, and never saw three of the five moves made since.

## Cause

The restored ledger counted on from the backup's last event, so it gave out numbers that already meant other events.

## Fix

At a restore the numbers jump to the time in microseconds, which lost books cannot have reached. `EventNumbers` keeps each client's jumps. A cursor inside one gets `cursor_expired`, and one before it goes on with the first event after it. A restore's number in the cursor would have done too, but a cursor is a plain integer in `/v1/`.

## Test

`RetentionTest.aCursorThatOnlyTheLostBooksGaveOutIsRefused` and `aCursorThatSurvivedMissesNothingAcrossRestores`.

## Cost

Numbers have a gap at a restore, and then need 51 bits. The Java client of 0.2.0 stops at that gap with an error.
