# A follower with a slow disk fell ever further behind

## Found by

The simulator, while we measured whether a leader with a slow disk should [hand over to its only follower](../bad-leaders.md).

## How it showed

One replica of the cash root was cut off, and the only follower's syncs took 400 ms. At 20 payments a second their wait rose from 2.5 s to over 10 s in half a minute. With all three disks as slow it stayed at 3 s.

## Cause

A replica applies one slice of its log in a turn, and such a follower's turns each wait for a sync. Its sound leader made entries faster than that. The follower acknowledged them, but no result may leave until it has applied them too, and it let up to 128 wait.
A slice is 256 KiB on real processes, so there it takes more than about 600 KiB of log a second.

## Fix

A replica whose disk is slow applies all that is committed. Slices are there to let syncs overlap with work, and such syncs do not. The wait stays at 2.0 s. It costs nothing while the disk is quick.

## Test

`BadLeaderTest.anOnlyFollowerWithASlowDiskMakesNoQueue`.
