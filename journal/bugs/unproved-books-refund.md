# Old books refunded a transfer that they had settled

## Found by

A tester's script, `witness3/unproved-books-refund`, once [outcomes waited for a witness](../outcomes-wait.md). 0.6.0 has it too.

## How it showed

A ledger decided a transfer between two children, and one of them heard. Its machines then went back, uncovered or with their keeper, and started while its parents were out of reach. The receiver was `settled` and the deliverer `expired`. The ledger halted only once a parent was back. It showed at an institution and at the depository.

## Cause

After a second of a silent parent, books that have read no bookmark run their timers, so that claims are passed on. Their venues ran with the rest. `witness.pml` assumed that a start reads the bookmark.

## Fix

While a parent is unheard, the venues are in `Recess`. A parent counts as heard only after its bookmark has been read, and the log already says which parents are unheard, so every replica agrees.

| How unproved books could end a record or deny its end | Now |
|---|---|
| A venue's timer refunds a lock, or ends an EXPECT | Its timers stand still |
| A CLAIM or MATCHED settles what lost books had refunded. A DECLINE or WITHDRAW ends what they had settled | The message is kept, and taken up after the timers once the recess ends |
| A watermark refunds a free delivery at the depository, or closes a record time | It refunds only trades. DECIDED comes before it on the same link, so those cannot be wrong |
| A LOCK that lost books had settled comes again, and is refused | `OwedRefusals` waited only for the parent of that lock's tree. An institution's bookmark may be at the other, so it now waits for both |
| A child's SYNC is answered, so its fresh read lacks the settlement | It is not answered. Before, that held only while the referee was the silent one, and never at the cash root |
| The ledger's own instruction expires | It waited already |

| Option | Verdict |
|---|---|
| Decide as before, and hold the refunds on the link | The books would still have released their own lock, or booked their own leg, and a rebuild starts from those books. A parent's outcomes would wait behind the refund |
| Take nothing from children | Claims to the other parent would stop |
| Drop a claim that comes in the recess | A restart of the whole network would then fail every attempt that was open |
| Honour a kept claim after its cut-off | Record times and the day's end rely on no root booking an attempt after its cut-off. A refund is always safe |

## Cost

A ledger that runs normally pays one test of a flag for each message at a venue. Snapshots have one more section, which is nearly always empty.

Right books cannot tell that they are right. So after a restart of a whole root, its locks stay until the other root answers: trades and payments at the cash root, and free deliveries at the depository. At an institution, internal locks stay until both parents have answered, or only the referee if the keeper's run was whole. The same holds while a ledger whose keeper has restarted waits for its referee.
Those locks used to be refunded at their cut-off, and now become `overdue`. One that was claimed in time is refunded too if the wait outlasts its cut-off, and is tried again if its deadline allows. A child with records open at that ledger has no fresh reads meanwhile, in either tree. An operator's vouch ends the wait.

## Test

`witness.pml` fails with `WITHOUT=START_WAITS`. `RecessTest` has a case for each of the first five rows. `WitnessTest.oldBooksThatReachNoParentRefundNothingThatAChildHasBooked` and the two tests after it run whole groups.
