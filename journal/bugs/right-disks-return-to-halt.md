# Right disks halted for good once they had met a halted one

## Found by

A tester of our fixes, on real processes.

## How it showed

Two replicas started without their disks, and the ledger halted. They were restarted on their last disks, beside the halted third. They never served, even once the third was emptied.

## Cause

The third still told its peers of the loss, and they saved it as their own. Its halted log is also in a later term, so it outranks theirs.

## Fix

A replica tells of a loss only until its books have answered for it. The right disks then serve once the halted one is moved aside, as the runbook has it.

Until then they stop as diverged, and keep their data. To serve at once they would have to refuse the later log, which Raft does not allow. We have not tried that.
A right disk also still takes over a loss that no leader has answered for yet. The ledger then needs `--accept-local-loss`, though it lacks nothing.

## Test

`LostDisksTest.rightDisksThatHaveMetAHaltedOneServeOnceThatIsEmptied`. `KeptKnownIssuesTest.twoRightDisksServeBesideOneThatHasHalted` is expected to fail.
