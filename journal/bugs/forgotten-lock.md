# A rebuild could settle the cash and lose the shares' lock

## Found by

`model/rebuild.pml`, once it had attempts that begin with READY.

## How it showed

The depository and every ledger from it to the buyer went back to books without the trade's lock, while MATCHED was still on its way to the cash root. In the model the cash settled and the shares were refunded.
On the code the buyer paid and its custodian was credited no shares. The seller's custodian owned up to its lock, so the seller was debited, but nobody could say for whom.

## Cause

After READY the cash root settled on the claim alone, since a buyer pays only once it has seen the shares locked. But all who had seen that could forget it, and the cash root's only record of the other leg is the memo on MATCHED.
A memo was also dropped if MATCHED bore the tag of an earlier bid.

## Fix

No trade settles until the cash root has its MATCHED, as was already so for a bid. MATCHED takes one hop where the claim takes at least four, so a trade waits only while the roots' link is behind. It could not have been delivered then anyway.
An attempt that an earlier release left open has no MATCHED to come, and still settles on its claim.
Two clauses that safety used to need are now [a second line of defence](../who-decides-a-trade.md#clauses-that-the-model-can-do-without).

## Test

`RebuildTest.aTradeEndsWholeIfTheDepositoryAndTheBuyersBranchAllForgetItsLock`. `model/check` loses any two of the five ledgers, after a bid and after READY, and `--large` any three.
