# A pause ran past a cut-off that was brought forward

## Found by

A tester's script, `core2/pause-outlasts-early-close`.

## How it showed

Seven of eight funded trades missed the day.

## Cause

A pause was drawn again only if the trade's window changed, and with a stated deadline the cut-off is no part of that.

## Fix

A change of the calendar wakes each paused dated trade. One whose pause would end too late draws it again, from a quarter of the time that is left.

## Test

`BusinessDaysTest.aPauseIsDrawnAgainIfTheDayClosesBeforeItsEnd`.

## Cost

None.
