# A rebuilt trade was booked at the buyer's amount

## How it showed

A sale for 4.00 settled against a purchase by name for 3.90. Both roots, both banks and both parties then went back to backups from before it, and were rebuilt. When the two were sent again, the buyer was debited 3.90, and the seller's account got nothing. It made no difference which came first.
With equal amounts, the trade ended whole.

## Cause

The custodians prove that it settled, but no ledger remembers the cash leg, and the depository's memo is gone. The cash root then takes its payer's word (`Inference.findLeg`), and a buyer knows only its own amount. The seller seeks another, so it does not claim that credit.

## Fix

`SEEK` says whether its amount is certain. Only a buyer that was matched by notes, and has found its hash again, is not. The cash root books a payer's word if the receiver says the same, or is silent and the payer is certain.
Otherwise it holds the trade, and `suspense list` shows each side's amount. An operator's `settled` takes the seller's, or the buyer's if the seller has given none. It covers only the amounts that are shown when it is given: at first an earlier ruling on the outcome counted too, and the bug came back that way.

| Option | Why not |
|---|---|
| The seller's word, within the tolerance | It debits another party, and the tolerance may have changed |
| Always wait for both sides | A buyer by ticket is certain, and would wait for a seller that may never send again |

While the trade is held, the buyer's books still show that cash, as they do before it sends its purchase again.

The new tests found a second fault. A buyer whose custodian was lost too learned its hash only from the answer to its first search, and did not seek its cash under that hash until its deadline. It now does so at once.

## Test

`RebuildByNameTest.amountsThatDifferAreHeldUntilTheOperatorTakesTheSellers` and the cases around it, and `RebuildTest.aBuyerByTicketKnowsItsAmountSoItsWordIsEnough`.
