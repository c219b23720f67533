# `leave` finishes before a dividend has been heard of

## Found by

A tester's script, `console3/leave-trusts-level-before-notice`. It is what is left of [an earlier bug](leave-misses-dividend.md).

## How it showed

A custodian ran 0.5.0 at a record time, and upgraded while the depository was paused. `leave` then exited 0 while the old ledger was owed a dividend.

## Cause

`Conditions.hearsActions` reads the route's level, which the custodian passes on at its switch. The notices come only once the depository has heard of that level.

## Why it is open

No fix has been tried. The last check of `leave` could ask as far as the depository. Only the script shows it.
