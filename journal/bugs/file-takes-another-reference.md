# A row was taken for an instruction with another reference

## Found by

A check of clients.

## How it showed

The row `LOT 7`, with a no-break space, got the ticket of `LOT 7` with a plain one, and no second sale was opened.

## Cause

0.1.0 stored such rows with plain spaces, and the fallback that finds them applied to every instruction.

## Fix

The books keep the time of their upgrade, and the fallback applies only to instructions from before it. Books of 0.2.0 count too, since they do not show whether they came from 0.1.0.

## Test

`ClientCommandsTest.aReferenceIsTheSameInJsonAndInAFile` and `StoredBooksTest`.

## Cost

Eight bytes in a snapshot.
