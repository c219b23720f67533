# A custodian paid by confirmed positions that did not add up

## Found by

A tester's script, `dividends3/confirm-pays-wrong-child`.

## How it showed

A custodian heard of a dividend late, and a child had since received shares. The operator confirmed without a correction. That child was paid the whole dividend, and the holder nothing.

## Cause

Only a ledger's own accounts waited for the positions to add up. Children were paid one by one while the vouchers lasted.

## Fix

After a confirmation, no child is told its proceeds while the positions do not add up. The test showed a second gap: children could be paid between two corrections. So a correction of a child's position now holds all unpaid children until the next confirmation.

## Cost

A confirmed payout also waits for a leg in suspense that keeps the sum wrong, even for the other children.

## Test

`DividendProofTest.aCustodianPaysNoChildByConfirmedPositionsThatDoNotAddUp`.
