# A settled purchase was told `cancelled` after a rebuild

## Found by

A tester of the quarantine, on real processes, before it was released.

## How it showed

A desk sent a held purchase and its late cancel again, before the back office had sent its release again.

## Cause

A cancel of one that had never been released was taken, at once, as proof that it had not settled.

## Fix

That is now judged only when the quarantine ends, and only if another instruction claims the legs.

## Test

`QuarantineTest.aCancelThatIsSentAgainAheadOfTheReleaseIsTooLateAsWell`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
