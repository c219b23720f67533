# A batch that is sent again can run out of order

## Found by

The tester of clients.

## How it showed

The reply to two moves was lost. The first had been refused, and in the second copy it was booked with the funds of the move behind it.

## Cause

A refusal leaves no trace, so the second copy is judged against books that have the first copy's later items.

## Fix

None yet. Each item acts once and its answer is true, but the order is lost. A fix needs the ledger to keep each batch's refusals under an id, which is new replicated state, and new memory to bound.

## Test

`RefusedMeansNotDoneTest.aBatchThatIsSentAgainKeepsItsOrder` is expected to fail.
