# The last holder of a lost write gave it up in silence

## Found by

A check of replicas.

## How it showed

After a wrong vouch had lost only the last write, the replica that had acknowledged it 5 s before its end came back as a follower, with no warning.

## Cause

The committed index reached the disk only beside later entries. After a start the last entries so looked uncommitted, and a new leader could replace them.

## Fix

A client is answered only once a majority have saved that its batch is committed (`Confirmation`). Whichever of them returns then stops as diverged.

The first fix saved the commit after a second's rest, and we argued that no more could be done, since a crash can come between a commit and its record. It can, but the answer need not leave before that record.

## Test

`WrongVouchTest`.

## Cost

A second sync, at a majority, before each answer to a write, and one at each replica whenever a ledger falls idle.
