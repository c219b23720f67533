# `leave` called a ledger empty that was owed a dividend

**Found by** a tester's script, `runbooks/leave-misses-dividend`.

**How it showed.** An institution left a custodian on 0.5.0 between a record time and its payment. `leave` exited 0, the custodian upgraded and closed the child, and the dividend had nowhere to go.

**Cause.** `leave` took the old ledger's list of actions for complete, but 0.5.0 passes no notice on. The check for a record time within the hour had the same fault.

**Fix.** `condition` says whether the ledger's route can carry notices. While it cannot, `leave` exits 1, and takes record times from the new ledger's list too. A parent refuses `close` while it doubts an action's positions.

It still moves the holdings under such a parent. A link that has been idle looks the same as an old one until the transfers use it, so a refusal at the start would stop moves that are sound. It would also keep an institution with a custodian that never upgrades.
If neither ledger hears of actions, a record time can fall inside the move. Its cash then comes to a transit account, which `leave` reports.

**Cost.** Both ledgers must run 0.7.0. Under an old parent the old ledger must stay up until that has upgraded.

**Tests.** `LeavingTest.underALedgerTooOldToTellOfADividendItIsNeverComplete` and `itKeepsClearOfARecordTimeThatOnlyTheNewLedgerHasHeardOf`.
