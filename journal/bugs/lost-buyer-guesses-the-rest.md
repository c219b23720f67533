# A buyer that has lost its match shows its own amount as the matched one

## Found by

A test on real processes, which followed the runbook for a loss after some parts had settled.

## How it showed

A sale of 103 for USD 3,333.33 matched a purchase for 3,332.00, and 44 settled for 1,423.94. The buyer was rebuilt from a backup that was older than the match, and claimed the purchase.
Both sides showed the same parts. But the buyer's `matched_amount` was 3,332.00, and its rest was 1,908.06 where the seller's was 1,909.39.
If the parts have already cost the buyer's own amount, it shows a rest of one cent: 1,000.01 as matched, where the seller had 1,001.00 and the buyer 999.00.

## Cause

Only the two parties know the matched amount, and neighbours prove only each part's cash. `Division.Progress` starts from the buyer's own amount, and learns the true one only from a last part.

## Fix

The amount is shown as unknown. `Division.Progress` notes that it began without a match, and a last part ends that. Until then a look-up has no `matched_amount` and no `remaining_amount`, and ISO messages leave the rest's amount out. The buyer's own figure still sizes its searches, which say that it is not sure.

A row of the file from `lost` needs an amount, since it is a new instruction. Parts that cost c for d of Q shares put the seller's amount between c·Q/d and (c+1)·Q/d, which are at most 16 cents apart. The row takes the amount in that range that is nearest to the buyer's own, less c. So equal amounts give the seller's rest exactly, even with no tolerance.

| Option | Why not |
|---|---|
| Ask the seller's ledger | It needs a new note, and a card that the loss may have taken. The seller may be lost too, and its outcome is kept for only a day |
| Put the amount in each part's secret | It has no free bits, and every hop would learn the whole amount |
| The buyer's own amount for the rest, pro rata | A large trade's tolerance is 25 and its rest's may be 2, so the rest might not match |

## Tests

`PartsAfterLossTest.aBuyerThatLostItsMatchShowsNoAmountAsMatched` and `everyPartIsFoundFromAnyBackup`, and `LostRowsTest.aRestWhoseAmountWasLostIsPricedByItsParts`. The simulator's `PartsJudge` fails any amount that is shown as matched and is not the seller's.
