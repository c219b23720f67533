# A restored ledger serves without a restriction that everybody has lost

## Found by

Our own reading of [the fix for lost restrictions](../lost-controls.md), before it was released.

## How it showed

In a test, a ledger is backed up and then given a rule of totals. Its machines go back with their `known/`, and it is restored and rebuilt together with its parents. It serves without the rule, and is not drained.

## Cause

A restored ledger is drained unless its marks and its bookmark agree with its books. Marks that went back agree, and a parent that was restored holds no bookmark.

## Fix

Nothing that is left tells this loss from one in which nothing had been forbidden, so a fix must drain the ledger in both. Every accepted loss now [comes back closed](../coming-back-closed.md), and the fingerprint is gone.

Release 0.5.0 had left it open, because the simulator had a check that no ledger is drained where nothing was ever forbidden. That check was the mistake.

## Test

`KeptKnownIssuesTest.aRestrictionFailsSafeThoughTheMarksAndTheParentsHaveLostItToo`.
