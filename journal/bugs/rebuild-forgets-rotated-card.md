# After a rebuild from before a rotation, nothing matched

Found by a tester of the core.

## How it showed

A ledger rotated its card, and was rebuilt from an earlier backup. Its trades with whoever had added the new card expired unmatched.

## Cause

A counterparty wrote only to the newest card that it held, which the rebuilt ledger had forgotten.

## Fix

A call under the older card, which is still trusted, moves the pair back to it. Anything under the newer one moves it on again, and a ledger that retires a card greets those who use it. A call that has no answer tries both cards.
A counterparty that has revoked the older card rightly hears nothing, until the rebuilt ledger rotates again.

## Test

`TrunkTest.aLedgerThatIsRebuiltFromBeforeItsRotationIsStillReached`.
