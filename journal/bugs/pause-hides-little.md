# The pause hides little when there is no time, or few credits

## Found by

Our own runs of the timing attack, before the release of 0.2.0.

## How it showed

With deadlines 30 s away, credits five minutes apart, or a parent that holds all credits back, the attacker's advantage is 0.71 to 0.83, against a bound of 0.25.

## Cause

A pause hides the funding credit among those that follow it, and must end before the deadline.

## Fix

There is none in general. A funded trade must start within the time T that it has left. If credits come G apart, a trade that was short always starts within T of one, and a trade that was instructed at a random moment does so only T/G of the time. So whatever the pause, the advantage is at least 1 - T/G. That is over 0.25 once credits are more than a third further apart than the time left, and a parent that holds credits back chooses G.

The measured cases are short of that bound. What limits them is that a pause takes at most a quarter of the time left. [A longer one was tried](../timing-leak.md#the-cap): a third, until a second before expiry, brought the advantage at 30 s only from 0.75 to 0.61. It also let funded trades in chains expire, so that `backlog` settled 98.66% of its ideal count instead of all.
Even a pause that may take all the time left misses the bound. Over six rounds it brought 0.75 to 0.48 at 30 s, and 0.68 to 0.48 with credits five minutes apart, where the median pause rose from 54 s to 215 s.

## Behind a long line

A pause is [cut to almost nothing](../pauses-and-turnover.md) if urgent instructions wait for many times its proceeds. At first that applied to an instruction with any deadline, so one with hours left could follow its credit at once.
That part is fixed: it must now have under 30 s to spare itself. The rest is open, since [every longer pause that hid anything](../pauses-and-turnover.md#can-the-pause-come-back) let funded trades expire.

## Test

`TimingLeakTest.norWhenDeadlinesAreNear` and `PauseTest.anUrgentOneStillPausesWhileALongLineNeedsItsProceeds`. Both are expected to fail.
