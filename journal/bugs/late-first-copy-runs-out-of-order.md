# A batch's first copy, arriving late, runs out of order

## Found by

A check of the fixes to clients and limits. 0.2.0 has it too.

## How it showed

A paused leader held a batch of two moves. The resent copy booked the second, and left the first in doubt. The original then arrived, and booked the first with the second's money.

## Cause

[The rule that keeps a copy in order](resent-batch-runs-out-of-order.md) needs the copy to be marked, and the original is not.

## Fix

Each move's [first answer stands](../at-most-once.md), so a copy of a batch can judge only what no copy has judged. Once one move is put off, the ledger puts off those behind it. The marked copy and its rule are gone.

The same change mended the Java client, which let move 1,001 overtake a thousand that a full ledger had put off: after a failover their `overloaded` came as `unknown_outcome`, for which it held nothing back.

## Test

`RefusedMeansNotDoneTest.soDoesOneWhoseFirstCopyComesLast`, `OverloadedListTest.andSoItDoesAfterACopyThatWentUnanswered`, and `planted/overtake-in-a-list.patch`.
