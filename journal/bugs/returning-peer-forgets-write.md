# The last holder of a lost write gave it up in silence

## Found by

The tester of replicas.

## How it showed

After a wrong vouch had lost only the last write, the replica that had acknowledged it 5 s before its end came back as a follower, with no warning.

## Cause

The committed index reached the disk only beside later entries. After a start the last entries so looked uncommitted, and a new leader could replace them.

## Fix

A replica saves the committed index once its group has rested for a second (`CommitMark`).

That narrows the gap and cannot close it. A crash can come between a commit and any record of it, and the disk is then the same as one whose entry was never committed. Stopping on every replaced entry would stop sound replicas after ordinary failovers.

## Test

`WrongVouchTest.theHolderOfALostLastWriteStops`. `itStopsEvenIfItDiedAtOnce` is expected to fail.

## Cost

One more sync at each replica whenever a ledger falls idle.
