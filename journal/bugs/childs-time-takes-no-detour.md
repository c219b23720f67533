# A child's word on the time did not come by a detour

## Found by

A lead of a check of the second fixes to marks and clocks. Shown in a test, and not on real processes.

## How it showed

A root came back from an outage while the other root was down and its own leader was cut off from its children. Its log stood still, although its followers could reach them.

## Cause

As with [a parent's time](veto-takes-no-detour.md), the question took only the present path.

## Fix

Asking a child a second time starts the search for a path.

## Test

`RestartTimeTest.aChildThatOnlyADetourReachesBearsTheTimeOut`.

## Cost

While it waits, the leader probes the paths to each silent child.
