# A buyer that has lost its match shows its own amount as the matched one

## Found by

A test on real processes, which followed the runbook for a loss after some parts had settled.

## How it showed

A sale of 103 for USD 3,333.33 matched a purchase for 3,332.00, and 44 settled for 1,423.94. The buyer was rebuilt from a backup that was older than the match, and claimed the purchase.
Both sides showed the same parts. But the buyer's `matched_amount` was 3,332.00, and its rest was 1,908.06 where the seller's was 1,909.39.
If the parts have already cost the buyer's own amount, it shows a rest of one cent: 1,000.01 as matched, where the seller had 1,001.00 and the buyer 999.00.

## Cause

Only the two parties know the matched amount, and neighbours prove only each part's cash. `Division.Progress` starts from the buyer's own amount, and learns the true one only from a last part.

## What is left

No cash moves by this figure, since the rest has ended. The file from `lost` has it, and the rest that is instructed anew matches within the tolerance or shows the difference.
The parts bound the amount, but do not give it. So the mend is to show that it is unknown, or to ask the seller's ledger.

## Tests

`PartsAfterLossTest.aBuyerThatLostItsMatchShowsTheSellersAmount` is expected to fail.
