# `leave` finishes before a dividend has been heard of

## Found by

A tester's script, `console3/leave-trusts-level-before-notice`. It is what is left of [an earlier bug](leave-misses-dividend.md).

## How it showed

A custodian ran 0.5.0 at a record time, and upgraded while the depository was paused. `leave` then exited 0 while the old ledger was owed a dividend.

## Cause

`Conditions.hearsActions` reads the route's level, which the custodian passes on at its switch. The notices come only once the depository has heard of that level.

## Fix

A transfer of securities passes through the depository, and so comes behind its notices. A run that has none to transfer now begins with a fresh read of the actions, which asks as far as the depository. It exits 1 if that does not answer.

The same read at the end of every run would have shown the old custodian how long the last step took, and so how many positions there were.

## Test

`LeavingTest.aRunThatTransfersNoSecurityIsCompleteOnlyOnceTheDepositoryHasAnswered`.
