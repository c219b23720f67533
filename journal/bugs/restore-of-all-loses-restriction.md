# A restored ledger serves without a restriction that everybody has lost

## Found by

Our own reading of [the fix for lost restrictions](../lost-controls.md), before it was released.

## How it showed

In a test, a ledger is backed up and then given a rule of totals. Its machines go back with their `known/`, and it is restored and rebuilt together with its parents. It serves without the rule, and is not drained.

## Cause

A restored ledger is drained unless its marks and its bookmark agree with its books. Marks that went back agree, and a parent that was restored holds no bookmark.

## Fix

None. After such a loss, compare `condition` with your own record of what you had forbidden.

Nothing that is left tells this loss from one in which nothing had been forbidden, so a fix must drain the ledger in both. We tried that: a restored ledger is drained whenever its parent holds no bookmark of it (`experiments/controls/drain-without-bookmark.patch`).
The test below then passes. But 5 of 24 seeds of `LostBooks` fail the simulator's check that no ledger is drained where nothing was ever forbidden.
A parent that was stopped together with its child may not have logged a bookmark either, so some plain restores would also come back drained.

That cost may be worth paying. We left the patch out because it needs that check loosened, and every runbook with a restore had yet to be run against it.

## Test

`KeptKnownIssuesTest.aRestrictionFailsSafeThoughTheMarksAndTheParentsHaveLostItToo` is expected to fail.
