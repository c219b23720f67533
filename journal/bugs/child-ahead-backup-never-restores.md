# A backup taken during a dispute never restored

## Found by

A check of upgrades and restores.

## How it showed

Restored from a backup taken while `child_ahead` stood, a custodian was `behind` at once, though no link had moved.

## Cause

The dispute in the backup was counted as a new gap.

## Fix

Only a gap wider than the backup's freezes the ledger. A custodian or a bank does not wait for that child. An institution or a root asks it again, since the dispute may have been ended and the link used after the backup, and may excuse it.

## Test

`RecoveryTest.aDisputeThatIsInTheBackupIsNoNewGap` and `aFundThatWasInDisputeMayHaveTradedSinceSoItIsAskedAgain`.

## An excuse that came too early

Its script later failed to set itself up now and then. Books from a backup say `unconfirmed` a moment before their leader has logged the restore, and in that moment `excuse` was refused for good, as not waiting. So was `rebuild`, as frozen.
Both now get `unavailable`, which the commands try again. `JustRestoredTest` shows it.
