# A cancelled sale took the legs of the one that replaced it

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

A held sale with a common id was cancelled, and instructed again from another account. After a rebuild the first was `settled`, and the second was offered to the buyer again.

## Cause

A guess follows from the terms, which both shared, and the first to come took the legs.

## Fix

A guess is treated as [a ticket is](cancelled-purchase-takes-legs.md). To leave out orders that are on hold would not have been enough, since one that is not can be cancelled too.

## Test

`QuarantineTest.oneThatWasNeverReleasedLeavesTheLegsToItsSuccessor`, `theOperatorChoosesBetweenRivals` and `aCancelThatCameTooLateIsTooLateAgain`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
