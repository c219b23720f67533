# A run that was cut short passes for one that crashed

## Found by

A check that cut the last 3 KB from the log file of a keeper that had stopped cleanly, and then wiped the ledger.

## How it showed

The ledger halted, and `recover` spoke of a crash and not of damage. A sound copy of the file, put back then, was ignored. With `--accept-local-loss` the ledger served 33 of 53 moves.

## Cause

A run was called broken when it lacked anything that it had at its closing. A crash just after a closing could indeed leave that, since the register could reach the disk before the log.

## Fix

The keeper makes a run's files durable before the record that calls it closed (`Vault.fence`). A closed run that lacks anything is then damaged. It keeps its account, so that old disks are still seen to be old, and every read of it fails.
The replicas wait, and a sound copy can be put back. A base that was cut had a like fault: disks that had gone back were served.

## Test

`ComebackTest.soIsAClosedRunThatHasLostItsEnd`.
