# A restored ledger serves without a restriction that everybody has lost

## Found by

Our own reading of [the fix for lost restrictions](../lost-controls.md), before it was released.

## How it showed

In a test, a ledger is backed up and then given a rule of totals. Its machines go back with their `known/`, and it is restored and rebuilt together with its parents. It serves without the rule, and is not drained.

## Cause

A restored ledger is drained unless its marks and its bookmark agree with its books. Marks that went back agree, and a parent that was restored holds no bookmark.

## Fix

None. After such a loss, compare `condition` with your own record of what you had forbidden.

## Test

`KeptKnownIssuesTest.aRestrictionFailsSafeThoughTheMarksAndTheParentsHaveLostItToo` is expected to fail.
