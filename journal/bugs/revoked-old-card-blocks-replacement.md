# A revoked card of 0.4.0 blocks another ledger's of that name

## How it ended

In 0.6.0 a revocation binds an owner and its keys, and never a name. `StoredCounterpartiesTest.norDoesItBlockAnotherLedgersFirstCard` shows that. See [the decision](../one-ledger-for-good.md). The rest of this page is of 0.5.0.

## Found by

A tester of the fixes to cards, on real processes of `48c1683d`.

## How it showed

A card that 0.4.0 had printed was revoked to make way for another ledger. That ledger's first card, with another key and BIC, was refused as revoked.

## Cause

It came with [the fix for revoked generations](revoked-generation-is-added-again.md). A card of 0.4.0 does not say whose it is, so its revocation binds every card of that name up to that generation.

## Fix

A card that shows its owner is let in if it and the revoked one both have aliases, and share none. **The rest is open:** with no alias to go by, the newcomer must still rotate. A second tester found that it must too if 0.4.0 printed its card. Letting that in would also let the old owner's revoked generations follow it, since neither card shows its owner.

## Test

`CardLineageTest.norOneThatTakesItOverFromACardOfTheOldRelease`. `aNewcomerWhoseOwnCardIsOfTheOldReleaseTakesOverTheNameToo` is expected to fail.
