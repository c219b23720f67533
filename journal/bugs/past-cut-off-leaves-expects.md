# A cut-off that was moved into the past left EXPECTs open

## Found by

A tester, by reading the code.

## How it showed

Of 3,000 expired sales, many kept their room at every ledger up to the root until the old cut-off.

## Cause

A crowd leaves its expired EXPECTs to lapse at the root. But those bore the old deadline.

## Fix

A party withdraws before it takes its new hours.

## Test

`BusinessDaysTest.aCutOffThatIsMovedIntoThePastLeavesNoCrowdsExpectsOpen`.
