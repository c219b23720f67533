# A move that was sent again after the keeping time was booked twice

## Found by

A test of 0.3.0 on real processes.

## How it showed

Friday's job was run again on Monday. It issued USD 2,000 for 1,000, and a look-up denied the first move.

## Cause

Every reference was forgotten after a day. A trade's deadline then stops a copy, but a move, an issue or a redemption has none.

## Fix

They are kept for good, on a tape of their own with an [index on disk](../index-on-disk.md). A repeat or a look-up gets the first answer.

## Test

`LateCopyTest.whatWasBookedKeepsItsFirstAnswerForGood`, and `planted/forget-a-move.patch`.

## Cost

About 70 bytes of disk for each, which are never given back.
