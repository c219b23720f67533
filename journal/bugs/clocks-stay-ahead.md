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

While every parent is silent, a ledger that has restarted whole serves no client. So only a child can be waiting for it, and it leaps only once some child's time is as late (`ChildClocks`). Any one will do, so no child can hold up another.
We first thought that such a ledger had to follow its clocks, since it cannot tell their error from an outage. It cannot, but with no neighbour and no client nobody is the worse for its waiting.

The keeper's clock is a third opinion. It holds back any leap that no parent has taken, and at a root it outweighs the other root, since the two may share a time source. A keeper whose clock is slow can therefore stop a restart after an outage, as a parent's can, until it is put right or the operator vouches.

Three cases are left. In each, two histories show the ledger the same clocks, disks and messages, and in one of them waiting or keeping the earlier time would be wrong.

| The log follows a wrong time if | The history that looks the same |
|---|---|
| A parent shares the error. Or another neighbour does, and the keeper shares it too or is silent | An honest outage of both |
| It serves clients, and neither a parent nor its keeper answers. It is then new, was vouched for, or has seen the step last ten minutes | Its machines were frozen for that long, by a pause that no clock of theirs counted. It would go on backdating its clients' work |
| The error is under a minute | The parent's clocks are that far behind. Waiting would stop every restart that met such a parent, for longer than the error could |

Seed 7001583 of `simulate`, at `b7d6611a`, also ends with the depository's log ahead. Most clocks step 15 s ahead for 24 s, while replicas restart and the roots' clocks jump again.
We think that the step came to be believed, so that its mending was doubted for ten minutes. We have not confirmed that.

## Test

`LogTimeTest.clocksThatAreAheadAtAStartDoNotTakeTheLogWithThem` and the tests after it, and `ComebackTest.theKeepersClockKeepsRootsThatShareAnErrorFromLoggingIt`. `KnownIssuesTest.rootsThatStartedWithAllTheirClocksAheadHaveTheRightTimeOnceTheyDo`, in `replica`, shows what is left, and is expected to fail.

## Cost

After a start, a first entry waits one round trip to a parent, or if none answers, 1 s and a round trip to a child. With no neighbour at all, its timers wait, unless [the outage was brief](quiet-restart-stops-timers.md). A ledger whose only parent's clocks are behind by over a minute, and by less than its own outage, waits for them to be put right, or for [its operator's word](parents-clock-stops-ledger.md).
