# Approved moves lost the order of their batch

Found by a tester of a desk's controls.

## How it showed

Of twelve moves with cash for four, numbers 0, 6, 8 and 9 were booked. A move that the one before it funds was refused while that one waited.

## Cause

Proposals were listed by their digests, and each was judged alone.

## Fix

The moves of a batch, and of those that continue it, wait in one queue. They are listed in its order, and an approval is refused while one ahead waits. `approve` sorts its ids by the listing. The cost is that one undecided move holds up the rest of its batch.

## Test

`FourEyesTest.theMovesOfAListWaitInItsOrderAndMayFundEachOther` and `aMoveThatIsPutOffDoesNotWaitForApproval`.
