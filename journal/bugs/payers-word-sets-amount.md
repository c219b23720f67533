# A rebuilt trade is booked at the buyer's amount

Open.

## How it showed

A sale for 4.00 settled against a purchase by name for 3.90. Both roots, both banks and both parties then went back to backups from before it, and were rebuilt. When the two were sent again, the buyer was debited 3.90, and the seller's account got nothing. It made no difference which came first.
With equal amounts, the trade ended whole.

## Cause

The custodians prove that it settled, but no ledger remembers the cash leg, and the depository's memo is gone. The cash root then takes its payer's word (`Inference.findLeg`), and a buyer knows only its own amount. The seller seeks another, so it does not claim that credit.

## What would fix it

A search must say whether its amount is certain. If it is not, the cash root should hold the trade until the seller seeks the same amount, or an operator has ruled. The seller's word alone cannot do, since it would debit another party.

## Test

`RebuildTest.andSoItDoesIfEveryLedgerThatSawTheCashIsLost` is expected to fail.
