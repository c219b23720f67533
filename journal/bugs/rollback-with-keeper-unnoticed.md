# A ledger that went back with its keeper served old books

## Found by

A tester of the keeper, on real processes.

## How it showed

Machines and keeper were put back to a snapshot. Five confirmed moves were gone from a fresh read, and `condition` showed no alarm.

## Cause

A covered ledger never changed its tag, so the referee could not tell an old snapshot from a power cut.

## Fix

A covered ledger logs a fresh tag every 5 s, whatever its work, and gives it to the referee once the keeper has it. Nothing waits for that. An idle ledger and its referee each log one more entry every 5 s.

This bounds the hidden loss, and cannot exclude it. Work since the last tag has left no trace outside the machines that went back, so they look just as after a power cut, which must need no operator.
Only a round trip to the referee before each answer would close the gap, at 200 ms for each write.

## Test

`LostDisksTest.machinesThatGoBackWithTheirKeeperHalt`. `KeptKnownIssuesTest` shows the last 5 s, and is expected to fail.
