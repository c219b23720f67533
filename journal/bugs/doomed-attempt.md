# A crowded cash root opened attempts that were too short to finish

## Found by

Reading the history. The rule and its test both went with the controls that [pacing by lag](../pacing-by-lag.md) replaced.

## How it showed

A trade that had queued at the cash root until a second or two before its cut-off was still given an attempt. On a network that is full, that locks both legs only to refund them, in a place that another trade could have used.

## Cause

The queue did not look at the time left.

## Fix

While others wait behind it, a trade with less than half of the longest attempt left is sent `GONE`. Its seller asks again, and gets an attempt if there is room by then.

## Test

`AdmissionTest.aCrowdedRootOpensNoAttemptThatIsTooShortToFinish`, as it was. It now also demands that those trades settle once there is room.
