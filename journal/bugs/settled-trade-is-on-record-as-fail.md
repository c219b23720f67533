# A trade that had settled is on record as a fail

## Found by

A tester of the fixes for requests that are sent again, on real processes.

## How it showed

A fund's purchase settled before the cut-off. The fund and its parent were rebuilt after it. The purchase ended `settled`, and `fails` listed it.

## Cause

A fail is left out only if the legs are in this ledger's suspense. They were still in the parent's, and nothing withdraws the fail when they come down.

## Fix

When an instruction takes its legs, its fails are withdrawn for each day that was not over when it settled.

## Test

`RebuildOpenMatchesTest.norIsOneWhoseLegsAreStillInAParentsSuspense`.
