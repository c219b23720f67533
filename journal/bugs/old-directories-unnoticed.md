# Old data on every replica hides lost local work

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

If every replica is put on old data and no link has moved since, moves, cancels and revocations are gone with no alarm.

## Cause

Nothing outside the ledger knows of them.

## Fix

None is possible within the promises. Take two runs, one with a local move that is then rolled back on every disk, and one without. Privacy demands that the neighbours saw the same bytes in both, and the disks are the same, so the replicas must act alike. The second must serve.

A message each minute, whatever the work, would reveal nothing and bound the loss. But every backup would then be behind within a minute, and no restore would ever serve.

## Test

`KnownIssuesTest.oldDirectoriesThatLackOnlyLocalWorkAreNotServedFrom`, in `replica`. It is expected to fail.
