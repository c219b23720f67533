# An expired trade was matched only at the buyer

## Found by

Three testers, once each.

## How it showed

Both sides expired. The buyer showed `matched`, and the seller `unmatched`.

## Cause

The buyer is matched by the seller's CONFIRM, and the seller by the answer to that. The seller expired while the answer was on its way.

## Fix

A seller that awaits that answer expires up to 1.75 s later, which is still 5 s before its deadline. If the answer takes longer, the two still differ: the seller must report by its deadline, and cannot tell a lost yes from a lost no.

**Two words cannot be right in every run.** Take two runs in which nothing reaches the seller after the TAKE. In one the buyer hears the CONFIRM, and tells its desk `matched`. In the other it has cancelled just before. The seller's log is the same in both, so whichever it reports is wrong in one.
One more note only moves the doubt to the buyer. Waiting for the answer would let a counterparty that is down keep the seller from its outcome. Both sides do agree that the trade expired, and nothing moves.

So there is a third word, which is true in both runs: the seller ends as `unconfirmed`. We had argued that no fix exists, and had taken the two words for granted.

Only an outcome says it. Every trade that is matched by notes lacks that answer for a round trip, and the Java client of 0.5.0 fails on a word that it does not know. While the instruction is open, `unmatched` means "not yet", and its `waiting` text names the answer that it lacks.

Our first version missed a case, which the simulator's new check found in one seed of about 700. The buyer's yes is lost in a restart, the buyer expires, and the seller asks again. A buyer that has ended answers no, whether or not it was matched.
So a no that comes within the clocks' skew of the agreed expiry, or later, leaves the seller `unconfirmed` too, unless it then matches another.

## Test

`MatchedControlsTest.aSaleWhoseLastAnswerComesJustAfterItsExpiryEndsAsMatchedToo`. `oneWhoseLastAnswerComesAfterItsDeadlineEndsAsUnconfirmed` and `soDoesOneWhoseAnswerWasLostAndIsAskedForTooLate` follow it. The simulator's `MatchJudge.judgeExpired` checks every seed.
