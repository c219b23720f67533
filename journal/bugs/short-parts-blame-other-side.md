# A short trade in parts blamed its fail on the other side

## Found by

A tester's script, `core2/short-parts-blame-other-side`.

## How it showed

A seller with 100 of 1,600 shares had the cause `other_side`.

## Cause

The test was whether the next part was covered, though the fail is for all the rest.

## Fix

It compares the balance with the rest.

## Test

`BusinessDaysTest.aSaleInPartsThatLacksItsRestFailsForThatThoughItsNextPartIsCovered`.

## Cost

None.
