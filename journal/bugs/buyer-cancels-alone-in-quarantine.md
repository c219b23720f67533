# A buyer cancelled a matched trade alone

## Found by

A tester of the fixes to matching, before any release had them.

## How it showed

The seller had been rebuilt, and was in quarantine. The buyer asked to cancel, and was told that the seller had too.

## Cause

A cancel after a new epoch reminds the other side of the match. A ledger that does not know it says so, which counts as consent.

## Fix

A rebuilt ledger denies no trade while it is in quarantine. It keeps each TAKE or CONFIRM that it cannot place, and hears it again after `clear-alarms`, once any instruction that it is for has opened.
So a trade that was sent again is matched again, and sees the request to cancel. One that was not is denied, and the cancel ends the other side. No note is new, so this works against 0.4.0.

Three other answers counted as consent in the same way: a rebuilt buyer's refusal of a CONFIRM, its answer to a CANCEL of an allegement, and the WITHDRAW of an offer that was in the backup. The first two wait too, and the third is no longer sent, since the new epoch ends that offer.

## Cost

A cancel waits for its counterparty's operator. So does a seller that lacked only its buyer's last answer.

## Test

`RebuildOpenMatchesTest.aCancelWaitsForTheSideThatLostTheMatch`, the test after it, and `model/lost-match.pml`.
