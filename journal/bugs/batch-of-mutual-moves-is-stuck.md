# A batch of moves that fund each other cannot be approved

## Found by

A tester of these fixes, on real processes of `0a201260`.

## How it showed

A confirmed batch moved cash from x to y, from y to z, and from y back to x. After a rebuild, every round of approvals got 200, 422 and 409, and nothing was booked.

## Cause

The middle move is in no ring, so its approval is not kept, and it bars the third.

## Fix

Not made. Reject the middle move, approve the ring, and enter that move anew.

## Test

`DoubtfulMovesTest.aBatchCanBeApprovedThoughAnotherMoveStandsInItsRing` is expected to fail.
