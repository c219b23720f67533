# A ledger confirms no write while its referee and its keeper are out

## Found by

Our own design of the keeper, and testers of it.

## How it showed

Clients are refused until the referee is back or an operator vouches. Nothing is lost. Once the keeper is back, claims and outcomes go on.

## Cause

A write is confirmed only once somebody outside the ledger's machines could show a later start that it is missing.

| Case | Why nobody can |
|---|---|
| Both are out | The referee still holds the tag of the keeper's run. New machines would load that run, be granted their turn, and serve without the write |
| The keeper is back, and the ledger was uncovered and has one parent | Uncovered disks [start without the keeper](restart-needs-parents.md), on the referee's word alone |
| The keeper has restarted, and the ledger was still covered | A closed run may mean that other machines have taken over. [A copy of the keeper](keeper-restart-holds-claims.md) from before the new run would also prove older disks |

## Fix

None. We tried a provisional turn, which [serves clients where a second parent can stand in](../bookmarks.md#with-the-referee-away). With one parent the model finds a lost write (`WITHOUT=NO_GRANT_WAITS`).
A second parent's bookmark would cover the other two cases only if every start waited for that parent. One parent's outage would then stop each restart below it.

## Test

These tests in `KeptKnownIssuesTest` are expected to fail: `aLedgerConfirmsWritesWhileItsKeeperAndItsRefereeAreOut`, `aLedgerWithOneParentConfirmsWritesOnceItsKeeperIsBack` and `aCoveredLedgerConfirmsWritesOnceItsKeeperHasRestarted`.
