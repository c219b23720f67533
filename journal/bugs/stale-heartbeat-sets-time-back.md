# A heartbeat that lay unread set the log's time back

## Found by

A check of the fixes to time and funds, in 2 of 2 runs.

## How it showed

One clock was slow, both followers were paused for 20 s, and the leader died meanwhile. The log then ran about 20 s behind, and a sale past its deadline got 201.

## Cause

A follower took an earlier time from its leader once that had persisted for 3 s, and the pause itself counted. It is a hole in the fix for [pause-turns-time-back](pause-turns-time-back.md).

## Fix

Each acknowledgement bears the follower's monotonic clock, and each append says how early, by that clock, it can have been written. A heartbeat so only bounds the agreed time, as a reply bounds a clock.

Counting persistence only over appends that are read without a gap was not enough: a backlog that trickles in has no gap.

## Test

`LogTimeTest.heartbeatsThatLayUnreadThroughAPauseBackdateNothing`, and `StaleHeartbeats` in the simulator's seeds.

## Cost

9 bytes in an append, and 8 in an acknowledgement.
