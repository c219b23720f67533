# With parts on, a counterparty can tell which trades are blocks

## Found by

A tester's script, `secrets/parts-show-blocks`.

## How it showed

A seller sold from an empty account, and named as blocks the trades that did not come to parts. It was right in 8 of 8.

## Cause

A block never goes in parts, and a plain trade always does.

## Fix

**None. It is open.** Nothing hides it while blocks stay whole and other trades go in parts.

Take a seller that can fund just one part of each trade, and a buyer that is funded. Say that a share *p* of the buyer's plain trades then settle that part. No block does. The seller names as a block each trade that settled nothing, which catches every block and wrongly names 1 − *p* of the others. So its advantage is *p*, whatever the ledgers send or show. But *p* is also the share of trades for which parts are of any use.

| Tried on paper | What is left |
|---|---|
| Keep a secret random share of plain trades whole | Keeping a quarter whole leaves an advantage of 0.75, and loses a quarter of the benefit. The 0.25 that the timing attack is held to would lose three quarters. A desk could also no longer count on parts |
| Let a block answer the offer, and then start no part | The seller has moved to the parts' hashes, so the block could never settle |
| Show `parts` only once one has settled | The script would pass. The seller's own ledger would still know, and its desk need only fund one part |

A seller need not even fund a part, since the answer to its offer shows.

The fix is to let a block go in parts, pro rata. That is a new feature, and changes reallocation and the claims after a loss. Until then an institution can cover its blocks by marking other trades `whole`.

## Test

`PartialSettlementTest.aShortSellerCannotTellWhichOfItsBuyersIsABlock` is expected to fail.
