# An expired payment was paid after a rebuild

## Found by

A tester of the core, on real processes.

## How it showed

A payment had expired at its receiver's earlier deadline. Sent again with its release, it was paid to the next equal receipt.

## Cause

The match and its deadline were lost. The old release lifted the hold, so the operator never saw the payment.

## Fix

A hold's revision leaps at a loss, and a release that names an earlier one lifts nothing. The operator must now release each instruction, and cancel those that had expired.

## Test

`QuarantineTest.anOldReleaseLiftsNoHoldSinceItsInstructionMayHaveExpired`, and `OLD_RELEASE` in `resend.pml`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
