# A desk that followed the restore runbook missed an outcome

## Found by

A check of restores.

## How it showed

After `cursor_expired` the runbook said to follow from the newest event. That skipped every instruction that ended between the restore and the desk's return, as one does whose deadline passed in the outage.

## Cause

The runbook left out a step of the API's manual. That manual had its two steps in an order that misses an outcome between them.

## Fix

Both say to note the newest event, then look up each instruction that is still open, and follow from that number.

## Test

None: only the manual changed.
