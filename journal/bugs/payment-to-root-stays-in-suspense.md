# Both ends of a payment stay in suspense after a wide rebuild

## Found by

The control of `planted/check`, on seed 207 of `2d2aee1a`.

## How it showed

The cash root and an institution were rebuilt together. A payment of 29 cents ended with its credit in the root's suspense and its debit in the institution's, and no instruction claimed either.

## Cause

Not traced. It may be in the product or in the simulator's clients.

## Fix

**Open.** The search for `claim-the-securities-leg` stopped at this seed, so `planted/seeds.txt` now names a later one for that bug.

## Test

`SeedsTest.aPaymentToTheCashRootIsClaimedAfterBothEndsAreRebuilt` is expected to fail. A seed drifts, so trace it on that commit.
