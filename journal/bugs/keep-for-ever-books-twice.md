# The largest keeping time booked a move twice

## Found by

A check of the clients' record.

## How it showed

With `keepMillis` at the largest number that it takes, a move that was sent twice was paid twice, and every event cursor had expired.

## Cause

The keeping time was added to the present, and the sum overflowed into the past.

## Fix

`RetentionClock.keptUntil` makes every such sum, for outcomes and postings, and saturates. Refusing the setting would have stranded the ledgers that have it, since it is fixed once there is data.

## Test

`RetentionTest.theLargestKeepingTimeMeansForEver`.
