# A batch's first copy, arriving late, runs out of order

## Found by

The tester of the fixes to clients and limits. 0.2.0 has it too.

## How it showed

A paused leader held a batch of two moves. The resent copy booked the second, and left the first in doubt. The original then arrived, and booked the first with the second's money.

## Cause

[The rule that keeps a copy in order](resent-batch-runs-out-of-order.md) needs the copy to be marked, and the original is not.

## Fix

A replica [drops a write whose caller has gone](refused-then-succeeds.md), and the Java client hangs up on a replica that it leaves. That mends the case that was found.

An original that is held up in the network still runs. It has the same bytes as a client's own new try of the whole batch, which 0.2.0 carries out and programs may rely on. With the rule on every batch, such a program would be refused for ever. The client is told `unknown_outcome` for that move, so no answer is untrue.

## Test

`RefusedMeansNotDoneTest.aCopyThatLayAtAPausedReplicaIsDroppedIfItsSenderHasGone`. `soDoesOneWhoseFirstCopyComesLast` is expected to fail.
