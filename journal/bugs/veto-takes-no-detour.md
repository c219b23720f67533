# A parent's veto on the time did not come by a detour

## Found by

A check of the core.

## How it showed

A ledger restarted with its clocks an hour ahead, while only its leader was cut off from the parents. The log leapt, and a sale with half an hour left expired.

## Cause

The question about the time took the direct path. Other paths were tried only after 1 s, which is when silence let the leap go ahead.

## Fix

A question that goes unanswered starts the search for a path, also before the links are running. After a start, [silence alone](clocks-stay-ahead.md) no longer allows a leap.

## Test

`LogTimeTest.aParentThatOnlyADetourReachesStillHoldsALeapBack`.
