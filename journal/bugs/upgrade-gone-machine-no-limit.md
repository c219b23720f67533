# An upgrade without one machine set no memory limit

## Found by

A check of the operator's tools.

## How it showed

Given only the `node.json` of a machine that was gone, as the runbook says, `upgrade` left a 0.1.0 ledger with no limit.

## Cause

A missing `jvm.options` counted as the smallest heap.

## Fix

A replica with neither data nor options is left out of that choice.

## Test

`UpgradeTest.aMachineThatIsGoneDoesNotTakeTheLimitAway`.
