# A buyer that was lost with its bank never found its payment

## How it showed

The cash root, a bank and its client were restored together, with trades by name open. Four purchases had settled at the seller's amount, 1.00 under their own. Sent again, they stayed `held`, with the shares in the buyer's suspense and the debits in the bank's.
The buyer could lock no cash while those were there, so other trades of its stood still too.

## Cause

The shares told the copy its hash. A search that knew its hash matched only a leg of the same amount, and a buyer by name learns that amount only from the leg.

## Fix

A search for a trade's cash debit matches any amount under its hash, as a search by offer already did.

## Test

`RebuildByNameTest.aBuyerThatIsLostWithItsBankClaimsTheSellersAmount`.
