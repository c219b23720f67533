# `leave` showed a custodian how many positions it moved

**Found by** a tester's script, `secrets/leave-shows-positions`.

**How it showed.** With a dividend unpaid, the custodian heard of a move 1 s before its transfer with 10 accounts, and up to 8 s before with 40,000.

**Cause.** A fresh read asks the custodian while proceeds may be on their way, and `leave` made one between its steps.

**Fix.** A ledger asks nobody for an action in which it has no position. While it is owed a dividend, `leave` reads it as it stands, except just before and during the transfers. An old read can only make the run stop or leave something for the next, and it cannot exit 0 then anyway.

The last check also read the balances before the dividends and the open instructions, so cash that arrived between the reads was missed. It now reads them last.

**Cost.** A few more reads of the list of actions.

**Tests.** `LeavingTest.twoSplitsOfTheSameTotalsSendTheSameBytesAtTheSameTimes` and `aDividendThatIsPaidAtAnyStepIsNotLeftBehind`.
