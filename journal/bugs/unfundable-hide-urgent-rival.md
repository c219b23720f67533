# Sixty-four instructions hid an urgent one from a pause

## Found by

A check of the core.

## How it showed

An account had a paused sale with no buyer, and 64 instructions of a higher priority that it could not fund. A covered transfer with 20 s to go expired, on 5 to 8 of 10 accounts.

## Cause

A pause is cut short for those behind it, but only the first 64 in line were looked at, whether or not the balance could pay them.

## Fix

The first 64 that the balance could pay are looked at. Covered ones with far deadlines could hide an urgent one just as well, so a line of over 64 is also kept by deadline, and the 64 nearest are looked at too. Those always shorten a pause, but pass the line only once an earmark has lapsed. Letting them always pass took `oversold` from 99.86% of its ideal count to 99.44%, since large trades then displaced small ones.

## Test

`PauseTest.howeverManyStandBetweenThem`. That fix still missed one behind 64 covered and 64 unpayable ones. [One allocator](../one-allocator.md) has since indexed each line by amount and deadline, and `evenBehindCoveredOnesAndMoreUrgentOnesThatCannotBePaid` passes with 200 of each.
