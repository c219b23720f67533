# An unmatched sale expires at a deadline that neither side has

## Found by

A tester who checked a record of requests against the promises.

## How it showed

A buyer took a sale with a near deadline, amended it, and was cut off. The sale expired an hour early, unmatched.

## Cause

A seller takes the agreed deadline when it confirms, so that it can settle at once. It expired by that deadline, though the buyer's retraction was on its way.

## Fix

When the agreed time runs out with no answer, the sale goes back to its own times and waits. If the buyer had agreed, it then expires as matched. If not, it is offered again.
To offer it again at once would be quicker, but the buyer may show the trade as matched, and the sale would then have two partners. So a seller whose buyer is cut off hears of the expiry only when the link returns, or at its own deadline. Nothing is locked meanwhile.

## Test

`MatchedControlsTest.aBuyersNearerDeadlineEndsASaleOnlyIfThatBuyerAgrees`.
