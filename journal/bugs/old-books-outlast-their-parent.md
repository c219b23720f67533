# Old books refund a settled lock once their parent is rebuilt

## Found by

A review of [the fix for seed 9800817](three-seeds-after-losses.md), before the release of 0.6.0.

## How it showed

A custodian passed a seller's lock up, the trade settled, and the custodian's machines went back to before the lock. The depository was lost too, and was rebuilt first.
The custodian then refunded the lock. The seller ended `irregular`, with its cash and its shares, and the depository raised `child_differs`.

## Cause

The custodian was waiting for its parent to show that nothing was lost. The parent's request for testimony ended that wait, though it showed nothing.

## Fix

A lost parent can prove nothing, so books that wait for it do not answer it. They stay as they were, serving no client and holding back their refusals. Their operator vouches for the disks, or rebuilds the ledger together with its parent.

The wait begins with the start, but the log says so only a second later. A parent that was already being rebuilt asked within that second, and was answered. The leader now keeps silent until the log has it.

Books whose link to that parent is not open still answer. They date from this very rebuild, as when both roots are lost and one is ready first.

| Option | Verdict |
|---|---|
| Fall behind if a refund is being held back | The first fix. It [set back a root that was right](rebuilt-bank-differs.md). It missed a child that sent its lock again only after the parent had asked. It also missed the ledger's own instructions, which could expire though they had settled |
| Keep the doubt until the rebuilt parent has compared the link | That parent may learn of the settlement later, from a child that was absent |
| Every ledger that waits for a lost parent falls behind | Safe, but after a power cut it forces a rebuild and a new epoch on right books, even on the other root |
| **Keep silent, and let the operator say** | Chosen. Right books lose nothing, and need one vouch that they did not need before |

## Test

`OldBooksRefusalsTest.norIfTheParentIsLostToo`, `norIfTheChildIsAwayUntilThatParentIsRebuilt`, and `RestoredTogetherTest.oldDisksThatStartWhileTheirParentIsRebuiltAreNotProvedByIt`.
