# A silent seller bound an unmatched purchase

## Found by

A script that revoked the buyer's card at the seller, and then amended the purchase.

## How it showed

The purchase showed `unmatched`. An amendment got `already_matched`, and a cancel waited until the seller came back or the deadline came.

## Cause

`TAKE` bound the buyer, and it could answer an offer of any age. So a seller that had been down for hours bound every purchase that fitted one of its offers.

## Fix

`TAKE` binds nobody. The seller binds itself with `CONFIRM`, and the buyer answers whether its purchase is still there. The seller sends its EXPECT with `CONFIRM`, so the fourth note delays no settlement.
A seller also passes over a `TAKE` whose purchase has expired, where it used to match it and expire too.

One side must be bound before it knows that the other is, so a wait cannot be ruled out. It is now the seller's, and lasts only if the buyer falls silent between its two notes. An amendment then gets `attempt_under_way`.
Letting either side go back on its word would end that wait too, but the other would see `matched` and then `unmatched`.

## Test

`MatchedControlsTest.aPurchaseIsAmendedAndCancelledAloneWhileItsSellerIsSilent` and the two after it. In `matching.pml`, the searches without `SELLER_WAITS` and `BUYER_ANSWERS`.
