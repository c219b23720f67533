# A newer rulebook refuses a confirmed instruction after a rebuild

## Found by

A tester of the fixes for requests that are sent again.

## How it showed

An instruction was taken for a day that the depository then closed. Sent again after a rebuild, it was refused.

Another was refused for an unlisted ISIN, and corrected under its reference. That ISIN was then listed. After a rebuild the mistake was taken, [in doubt](refused-by-older-rules-acts-after-rebuild.md), and the correction was refused. An amendment that had been refused so replaces the confirmed version, and no ruling brings that back. That case has no test.

## Cause

What is sent again is judged by the newest rulebook.

## Fix

An instruction for a closed day is taken again if its counterparty repeats their match. Until that one has been heard, the answer is `overloaded`.

**The rest was open in 0.5.0.** To let in every instruction for a closed day would let a refused one displace its correction too. So a correction must first be able to replace a try that is in doubt, and that was not built.
A tester of this fix also found that only the version that matched is let in. A held first version is refused, so its amendment comes back with the rebuild's hold and not the desk's.
Cancel the mistake, and have both sides instruct the trade anew.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. A claim is held to no rule, so whatever had settled is booked. What had not settled ends, and is instructed anew under the rules of the day.

## Test

`ClaimTest.noRuleOrRefusalStopsIt` and `aCorrectionTakesItsLegsThoughItsReferenceWasFirstRefused`.
