# A newer rulebook refuses a confirmed instruction after a rebuild

## Found by

A tester of the fixes for requests that are sent again.

## How it showed

An instruction was taken for a day that the depository then closed. Sent again after a rebuild, it was refused.

Another was refused for an unlisted ISIN, and corrected under its reference. That ISIN was then listed. After a rebuild the mistake was taken, [in doubt](refused-by-older-rules-acts-after-rebuild.md), and the correction was refused. An amendment that had been refused so replaces the confirmed version, and no ruling brings that back. That case has no test.

## Cause

What is sent again is judged by the newest rulebook.

## Fix

**Open.** It was found too late for an attempt. After a new calendar, an instruction for a closed day could be let in and put in doubt. A correction could replace a try that is in doubt.
Cancel the mistake, and have both sides instruct the trade anew.

## Test

`LostRefusalsTest.oneThatWasTakenIsTakenAgainThoughItsDayHasBeenClosed` and `aMistakeThatIsNowSoundLeavesItsReferenceToItsCorrection` are expected to fail.
