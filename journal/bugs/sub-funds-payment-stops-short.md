# A sub-fund's payment stops in its institution's suspense

## Found by

The simulator, as seed 8411663 at `f7c1955e`.

## How it showed

A sub-fund had paid a ledger outside its institution. Its fund, the institution, the root and the receiver were all lost. After a ruling the payer was debited, and the credit stayed in the institution's suspense.

## Cause

The posting reaches the institution with no seal of its own, and does not say whether it was internal. `Evidence.takeFromChild` takes it to be, so the root never hears of it.

## Fix

To pass every such posting up would let the root book an internal payment, and show it the institution's internal trades. So a fund's posting now bears its scope: in the journal, in testimony and in `RESTATED`. A ledger passes up only what was decided above it.

That costs two bytes for each of a fund's postings, and 0.4.0 cannot read a fund's export that has them. A posting that 0.4.0 made has no scope, and is held for the institution's operator as before.

## Test

`RebuildSubFundTest`, which also has a sub-fund that answers late, one that was rebuilt before, and a payment that must stay inside.
