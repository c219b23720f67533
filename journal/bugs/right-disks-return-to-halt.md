# Right disks halted for good once they had met a halted one

## Found by

A tester of our fixes, on real processes.

## How it showed

Two replicas started without their disks, and the ledger halted. They were restarted on their last disks, beside the halted third. They never served, even once the third was emptied.

## Cause

The third still told its peers of the loss, and they saved it as their own. Its halted log is also in a later term, so it outranks theirs.

## Fix

A replica tells of a loss only until its books have answered for it. The right disks then serve once the halted one is moved aside, as the runbook has it.

They used to stop as diverged until then. A halted replica's greeting now gives its last entry and the time of its last work. If a majority have missed the halt, each whose books are as late counts that replica as empty, and gives it no vote (`Evidence.deadEnd`). It first [asks its peers again](slow-starter-shuns-its-leader.md).
The start is then judged as if an operator had moved that disk aside, so disks that only look right halt in their turn. The halted replica stops as diverged, and keeps its data.
A right disk that is still in a minority waits, if it has later work than the halted books. The disks can so be put back one at a time. This rule is not in `model/start.pml`, whose logs have no terms.

A disk with just the halted books' work at first joined them if it came back alone, since it looks like a follower that was down during the halt. The ledger then needed `--accept-local-loss`, though it lacked nothing.
It now waits too, unless it heard a peer before that peer halted, and so [was only slow to start](slow-starter-shuns-its-leader.md). The cost is that such a follower stays `probing` until the loss is accepted or an operator vouches for it.

## Test

`LostDisksTest.twoRightDisksServeBesideOneThatHasHalted` and the three after it, and `HaltedGroupTest.aRightDiskThatIsPutBackAloneDoesNotTakeOverAHalt`.
