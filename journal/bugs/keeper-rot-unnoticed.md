# A ledger counted as covered by a run that had rotted

## Found by

Our own reading.

## How it showed

Damage in a base or an entry was found only when replicas loaded the run, and so only once it could not be mended.

## Cause

The keeper never read what it had written.

## Fix

Four times a second it rereads a slice of one open run (`Patrol`). It gives up a damaged one, and the leader sends a whole new base. Answers wait for that one read, of a part or of up to 32 entries.

The keeper still answers from memory. If it crashes as the replicas are lost, its last second may be gone. The ledger then halts, as the promises say.

## Test

`CoverTest.aRunThatRotsAtTheKeeperIsReplacedBeforeItIsNeeded`.
