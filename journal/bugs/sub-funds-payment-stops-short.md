# A sub-fund's payment stops in its institution's suspense

## Found by

The simulator, as seed 8411663 at `f7c1955e`.

## How it showed

A sub-fund had paid a ledger outside its institution. Its fund, the institution, the root and the receiver were all lost. After a ruling the payer was debited, and the credit stayed in the institution's suspense.

## Cause

The posting reaches the institution with no seal of its own, and does not say whether it was internal. `Evidence.takeFromChild` takes it to be, so the root never hears of it.

## Fix

**Open.** To pass every such posting up would let the root book an internal payment, and show it the institution's internal trades. The posting must bear its scope, in the journal and in testimony. Until then the operator allocates the credit, and pays the receiver anew.

## Test

`RebuildSubFundTest` is an expected failure.
