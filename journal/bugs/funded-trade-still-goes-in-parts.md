# A funded trade went in parts at a record time

## Found by

A tester's script, `claims3/funded-trade-still-goes-in-parts`.

## How it showed

One side offered parts while the other was held, and was then funded. Of 12 trades released in the last 7 s before a record time, 9 went in parts.

## Cause

The side that is asked [tries the whole for 2 s](funded-trade-goes-in-parts.md). `Partials.dueMillis` counts them although the venue admits no attempt meanwhile. By the code, a stall of the route does the same.

## Fix

**None. It is open.** The 2 s could count from the end of the wait, which has not been tried. Only an instruction with a priority notes that wait today. It would also put off the parts of a trade that really is short, which may then expire with none.

## Test

`MarketClaimTest.aFundedTradeThatWaitsForARecordTimeStaysWhole` is expected to fail.
