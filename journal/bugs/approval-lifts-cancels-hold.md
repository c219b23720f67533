# An approval let a cancelled sale settle

## Found by

A tester of the core.

## How it showed

A sale awaited approval, and its match lacked only the last answer. It was cancelled, then approved, and settled.

## Cause

Such a cancel acts as a hold, but placed none on an instruction that was held already. An approval lifts its own kind of hold.

## Fix

The cancel replaces that kind with an ordinary hold.

## Test

`MatchedControlsTest.anApprovalDoesNotLiftTheHoldOfACancelThatWaitsForTheLastAnswer`.
