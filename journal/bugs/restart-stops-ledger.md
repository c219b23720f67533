# With one replica of three down, another's restart stops the ledger

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

The replica that restarts waits for the one that is down, or for an operator to vouch for its disk.

## Cause

It cannot prove from its own disk that the disk is not an old copy, and one other replica is no majority.

## Fix

None yet. Trusting the disk would lose acknowledged writes whenever it is old. Groups of five do not have the fault.

## Test

`KnownIssuesTest.twoOfThreeServeAfterOneOfThemRestarts`, in `replica`. It is expected to fail.
