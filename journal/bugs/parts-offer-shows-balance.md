# An offer of parts showed a buyer's balance to the cent

## Found by

A tester's script, `secrets/parts-offer-shows-balance`.

## How it showed

A seller told an account with 100,000.00 from one with 99,999.99, though neither could pay for a part.

## Cause

A buyer offered parts only if its balance and expected cash covered the whole.

## Fix

**It is half open.** The test takes the most that the account could hold and still pay for the same parts. Rounding down would have stopped purchases that can finish.

A buyer that offers first does not know the seller's least part, so it counts in its own. A seller that states a larger one learns the balance to within the buyer's least part, and the script still shows that. It could learn as much by stating the smaller one.

The first fix had every buyer offer, and tested only before the first part. It hid the balance, and was undone because an offer binds the seller. A hopeless purchase that was then funded in full went in parts and lost its cash to a lower priority (a tester's script, `claims3/funded-buyer-is-split-and-robbed`). It could not be reallocated to a block either (`claims3/empty-account-cannot-be-allocated`). To close the leak, a buyer needs a way to learn the seller's least part that binds nobody.

## Test

In `PartialSettlementTest`: `nothingThatABuyerSendsShowsMoreThanHowManyPartsItCanPay`, `aHopelessPurchaseThatIsFundedInFullKeepsItsPriority` and `aHopelessPurchaseCanBeReallocatedToABlock`. `norDoesItIfItsOwnLeastPartIsTheSmaller` is expected to fail.

## Cost

A buyer that expects some cash may start although it will lack less than one part. Whether it offers still depends on what the account expects.
