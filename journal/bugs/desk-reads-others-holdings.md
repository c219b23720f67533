# A desk could measure the other desks' holding

## Found by

A check of access and privacy.

## How it showed

A desk funded short sales of its own by moves, and looked each up. About 14 look-ups gave the other desk's holding exactly.

## Cause

Whether an instruction paused depended on whether the whole ledger's total had covered its leg, and a look-up says that it pauses.

## Fix

A ledger that has ever limited a client to a sub-tree never skips the pause. Deciding by who instructed would not do, since a desk also sees what an operator instructs on its accounts.

## Test

`DeskIsolationTest.aFundedPaymentWaitsAlikeWhateverAnotherDeskHolds` and `PauseTest.soDoesALedgerThatHasDesks`.

## Cost

Every short trade of such a ledger now pauses.
