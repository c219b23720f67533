# A run that was cut short passes for one that crashed

## Found by

A tester, who cut the last 3 KB from the log file of a keeper that had stopped cleanly, and then wiped the ledger.

## How it showed

The ledger halted, and `recover` spoke of a crash and not of damage. A sound copy of the file, put back then, was ignored. With `--accept-local-loss` the ledger served 33 of 53 moves.

## Cause

`Run.recover` calls a run broken when it lacks anything that it had at its closing. The keeper's register shows that it was closed at a later index, so this is damage.

## Fix

None yet. Such a run should answer as damaged, so that the replicas wait and a sound copy can still be put back.

## Test

`ComebackTest.soIsAClosedRunThatHasLostItsEnd` is expected to fail.
