# A ledger that waited for a parent called itself ready

## Found by

Our own reading, after the fix for [distant-parent-cannot-veto](distant-parent-cannot-veto.md).

## How it showed

`/v1/ready` gave 200 while a parent's time held the log up, and in the first second after a whole restart with a parent down. Every fresh read failed.

## Cause

Readiness went by the books, and only the leader knew of either wait.

## Fix

Each append says whether the leader is waiting, and no replica is ready while it is.

## Test

`UnheardParentTest.noReplicaLooksOpenAtAnyMomentBeforeTheParentAnswers`, `LogTimeTest.aLedgerThatAParentsClocksHoldUpSaysWhyAndGoesOnAtItsOperatorsWord` and `MisleadingAnswersTest`.
