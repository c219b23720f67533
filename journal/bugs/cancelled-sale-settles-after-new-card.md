# A sale that both sides cancelled settles against the next purchase

## Found by

A tester of matching by name.

## How it showed

The seller asked to cancel and revoked the buyer's card. The buyer cancelled too, and instructed again. After the new card, the old sale settled against the new purchase.

## Cause

The new epoch dropped the buyer's CANCEL. The seller offered its matched ticket again, and confirmed it to any taker with the same deadline. After a rebuild, a twin could take a match in the same way.

## Fix

An `Engagement` holds the agreed terms and the taker, and a ticket is confirmed again only to that taker. The buyer's ledger keeps such an allegement for it, so that no other instruction tries it.
A seller that has asked to cancel ends when it hears that its taker is gone.

The cost: a purchase that a rebuild lost gets its match back only if it is sent again unchanged. Otherwise the seller cancels, and both instruct anew.

## Test

`MatchedControlsTest.aSaleThatBothCancelledAcrossANewCardIsNotGivenToTheNextPurchase` and `RebuildByNameTest.aMatchedSaleWaitsForItsOwnLostPurchaseAndNotForATwin`.
