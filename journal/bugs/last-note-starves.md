# A pair's last note waited for seconds behind the other side's flood

Found by `OverloadTest`, when notes moved to [trunks](../one-trunk.md).

## How it showed

Two overloaded desks lost up to 19 funded trades that both had instructed. In one, the seller's confirmation left 4.4 s after it was written.

## Cause

A body needs two of the receiver's boxes, since the last is kept for a grant. A side that was being flooded spent each box on a grant as it came, and so never had two.
A seller with an empty queue also took a trade with half a second left, though the buyer's answer would wait behind hundreds of notes.

## Fix

A side with a body to send saves its box, while the other has boxes to write to. The acknowledgement that it owes ends that wait: without that limit, both sides saved for ever after their first calls crossed.
Admission now counts the longer of the two sides' queues. Their sum cost a twentieth of the trades behind a slow bank. The pair settles about 5% fewer trades in an overload.

## Test

`OverloadTest.norDoesOneBetweenTwoDesks`, and `model/mailbox.pml`.
