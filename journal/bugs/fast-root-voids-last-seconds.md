# Behind a fast cash root, trades failed in their last seconds

## Found by

A check of the fixes to confirmation, deadlines and restores. No release had the widening.

## How it showed

With the root's clocks 3 s ahead, all ten funded sales that were released 2.5 or 1.5 s before `expires_at` expired.

## Cause

The widening counts a fast clock's lead twice, since that clock picks the cut-off. The test of a cut-off added both, though the cut-off had the lead in it already.

## Fix

The lead is logged apart, and left out of that test.

## Test

`HeadroomTest.aFastRootsCutOffIsTakenUntilTheExpiry`.
