# A batch of moves that fund each other cannot be approved

## Found by

A tester of these fixes, on real processes of `0a201260`.

## How it showed

A confirmed batch moved cash from x to y, from y to z, and from y back to x. After a rebuild, every round of approvals got 200, 422 and 409, and nothing was booked.

## Cause

The middle move is in no ring, so its approval is not kept, and it bars the third.

## Fix

The approval of a short move is also kept if that move bars the rest of its batch, and a waiting move would pay into its account. The same mends a batch whose first move is now funded only by its last.

## Test

`DoubtfulMovesTest.aBatchCanBeApprovedThoughAnotherMoveStandsInItsRing` and `soCanOneWhoseFirstMoveIsNowFundedOnlyByItsLast`.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
