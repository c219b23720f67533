# A replica that started slowly beside a halt never caught up

## Found by

The simulator, in seed 219 of `LostBooks`. The bug came with `ae7a1b13`, and was never released.

## How it showed

All three disks of the depository were wiped. Two replicas loaded the keeper's run, elected a leader and halted, while the third was still copying.
An operator accepted the loss and the two served. The third stayed `CATCHING_UP` for good, with no warning.

## Cause

The third held one peer's answer from before the election, and the other's from after the halt. Together they seemed to show that a majority had missed the halt, as when [right disks come back](right-disks-return-to-halt.md).
So it set the halted leader aside and ignored its messages. It then got its vote, stopped asking its peers, and never learnt that the halt was over.

## Fix

To set a peer aside is now a verdict of `StartRule`. Like the other verdicts that rest on what peers lack, it is carried out only once every peer has said the same again, after the halt was heard of.
A replica that ignores a peer also asks that peer for its standing. If the halt has ended, it follows that peer, or stops as diverged if its disk has more.

## Test

`SlowStarterTest` has one test for each half.
