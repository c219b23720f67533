# A ruling booked the amount that only the buyer had claimed

## Found by

The simulator, at seed -6. Its workload was then narrowed, and a review of changed checks objected.

## How it showed

The cash root, both banks and both parties had lost a trade. The buyer claimed it at its own amount, which differed from the seller's within the tolerance. `suspense decide --as settled` then booked the buyer's figure, and the seller's claim no longer fitted its leg.

## Cause

A ruling made any payer's word enough, even that of one whose search said that it was not sure of the amount. Only the runbook told the operator to wait for the seller.

## Fix

A ruling takes only the receiver's amount. With no receiver it is refused as `rebuild_conflict`, and says to wait for the seller or to give `--asset` and `--amount`. A payer that is sure of its amount never needed a ruling.
That also ends a false answer. At the depository, a ruling on a first part whose size no claim showed was answered as done, and booked nothing.

## Tests

`RebuildByNameTest.noOperatorCanBookTheAmountThatOnlyTheBuyerClaims`. The simulator's `lost-parts` again crosses a lost cash root with amounts that differ, and its operator rules as soon as anybody claims.
