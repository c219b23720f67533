# Clocks that stay ahead take the log with them

## Found by

Our own reading, while fixing [clock-ahead](clock-ahead.md).

## How it showed

If a majority's clocks were ahead when their processes started, or for over ten minutes, the log followed. Once they were right, its timers stood still for as long as the error was.

## Cause

To the group that is the same as an honest outage, and refunds have followed the log's time, so it cannot go back.

## Fix

A step of over a minute past the time that is carried, or past the log after a start, is a leap. The leader asks its parents first (`NeighbourClocks`), and does not leap while all that answer are over a minute behind.
A running group goes on from the time that it carries, and one that has just started waits. A parent that is itself over a minute behind this log is ignored.

What is left has no fix within the promises. Take a group that starts an hour after it stopped while its parents are silent, and one that starts at once with its clocks an hour ahead. Their disks, clocks and messages are the same,
and the first must run its timers and pass on claims. The same holds if the parents share the error. An error of under a minute is followed too, since stopping would cost more than the error does.

## Test

`LogTimeTest.clocksThatAreAheadAtAStartDoNotTakeTheLogWithThem` and the three tests after it. `KnownIssuesTest.aGroupThatStartedAloneWithItsClocksAheadHasTheRightTimeOnceTheyDo`, in `replica`, shows what is left, and is expected to fail.

## Cost

After a start, a first entry waits one round trip to a parent, or 1 s if none answers. A ledger whose only parent's clocks are behind by over a minute, and by less than its own outage, waits for them to be put right, or for [its operator's word](parents-clock-stops-ledger.md).
