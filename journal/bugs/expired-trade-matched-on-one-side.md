# An expired trade was matched only at the buyer

## Found by

Three testers, once each.

## How it showed

Both sides expired. The buyer showed `matched`, and the seller `unmatched`.

## Cause

The buyer is matched by the seller's CONFIRM, and the seller by the answer to that. The seller expired while the answer was on its way.

## Fix

A seller that awaits that answer expires up to 1.75 s later, which is still 5 s before its deadline. If the answer takes longer, the two still differ: the seller must report by its deadline, and cannot tell a lost yes from a lost no.

## Test

`MatchedControlsTest.aSaleWhoseLastAnswerComesJustAfterItsExpiryEndsAsMatchedToo`.
