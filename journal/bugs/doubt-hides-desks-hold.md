# The ruling on a doubt lifted a desk's own hold

## Found by

A tester of the fixes for requests that are sent again, on real processes, before any release had them.

## How it showed

A desk had held a purchase all along. After a rebuild it was [in doubt](refused-by-older-rules-acts-after-rebuild.md), the operator released it as the runbook says, and it settled.

## Cause

The doubt hid the hold, and one release ended both.

## Fix

In the quarantine such an instruction shows its hold. After `clear-alarms` it shows the doubt, and the release that ends the doubt leaves the hold.

## Test

`LostRefusalsTest.theRulingLeavesTheHoldOfItsDesk`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
