# The console misreported a trade in parts

## Found by

A tester, in Chromium.

## How it showed

The timeline had no part, and counted the parts as attempts. A trade that was cancelled before its first part read "Remains 100".

## Cause

The timeline did not read `parts`. The terms took the fate of the rest from `parts.rest`, which only a partly settled trade has.

## Fix

The timeline lists each part with its time and hash, and then how the rest ended. With no `rest`, a finished trade's own status stands for it.

## Cost

None.

## Test

`ConsolePartsTest.theTimelineHasEachPartAndThenHowTheRestEnded` and `nothingRemainsOfOneThatEndedBeforeItsFirstPart`.
