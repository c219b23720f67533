# A widening outlasted the clocks' error for as long as a link was idle

## Found by

The simulator, on 5 of 1,501 seeds, such as 1452. No release had it.

## How it showed

Seven seconds after all faults had ended, a trade with ten seconds in hand was still refused as `deadline_too_near`.

## Cause

A ledger asked the time of the replica that last led its parent. If the parent had changed its leader unheard, and the link had no other traffic, nobody ever answered.

## Fix

After a question goes unanswered, the next goes to every replica.

## Test

`SkewTest.aWideningEndsThoughTheParentChangedItsLeaderUnheard`.
