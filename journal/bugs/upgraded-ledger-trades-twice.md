# A late copy of a sale settled again at an upgraded ledger

## Found by

A tester of the operator's tools, on real processes.

## How it showed

Both parties of a network that 0.4.0 had founded were rebuilt. Their commands were run again after `clear-alarms`, and a sale of 100 shares took 200.

## Cause

Such books [mark no tickets](resent-sale-gets-another-ticket.md), so a copy with another deadline is known only by its legs. They were compared only at the end of the quarantine, and only with what was still in suspense.

## Fix

A sale with no mark, or a guess, is also compared when it arrives later, and when an operator allocates like legs. Allocated legs count for the keeping time. One that is alike goes on hold as a possible copy.

## Test

`QuarantineTest.anUnmarkedCopyIsHeldThoughItComesAfterTheQuarantine`. A tester of the fix found that it missed a copy that was still guessing: `aGuessIsHeldAsACopyThoughItComesAfterTheQuarantine`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
