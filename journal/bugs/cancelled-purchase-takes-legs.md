# A cancelled purchase took the legs of the one that replaced it

## Found by

A tester of restores and rebuilds, on real processes.

## How it showed

A purchase was cancelled, and its ticket used for another account. Sent again after a rebuild, the first was `settled`, and the second got `ticket_in_use`.

## Cause

A taker was known only by its ticket's hash, and the first to come took the legs.

## Fix

Whoever claims legs by a ticket waits until the [quarantine](../quarantine.md) ends, and the operator chooses if there are several. Balances of what it paid cannot be read until then.

## Test

`QuarantineTest.oneThatWasNeverReleasedLeavesTheLegsToItsSuccessor`, `theOperatorChoosesBetweenRivals` and `aCancelThatCameTooLateIsTooLateAgain`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
