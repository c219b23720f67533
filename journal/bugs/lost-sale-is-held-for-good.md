# The depository holds a lost sale of vouchers for good

## Found by

Seed 40434 at `42a6e637b`.

## How it showed

Both roots, a seller, the paying ledger and all the seller's custodians went back to before a sale of vouchers. Only a bank still had its cash. The depository then listed the vouchers as sought, and refused a ruling as `amount_unproved`. The seller's payout waited until an operator gave the amount by hand.

## Cause

The depository knew that the sale had settled, but not its amount. The seller sought only the vouchers, and by their hash alone, since the amount was what it wanted to learn. Its cash, which shows that amount, lay in the cash root's suspense, and nobody asked for it.

We first suspected `d61dc8f97`, which holds a credit of vouchers with its debit. But no voucher was in suspense.

## Fix

While its search for the vouchers has no answer, the seller seeks the cash too. It then asks for the vouchers again with their amount, as it already did when the cash came by itself.

That search names a guess, so the cash root takes no amount from a receiver that knows only the hash. Such a receiver may ask again once it knows more.

## Test

`DividendRebuildTest.aSaleWhoseVouchersEverybodyHasLostIsFoundByItsCash`, and `RebuildByNameTest.norTheAmountOfASellerThatSaysItKnowsOnlyTheHash`. No scripted test has the seller ask again for its cash, which takes two custodians above it.
