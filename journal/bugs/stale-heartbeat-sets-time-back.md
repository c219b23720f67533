# A heartbeat that lay unread sets the log's time back

## Found by

The tester of the fixes to time and funds, in 2 of 2 runs.

## How it showed

One clock was slow, both followers were paused for 20 s, and the leader died meanwhile. The log then ran about 20 s behind, and a sale past its deadline got 201.

## Cause

By reading: `LogClock.follow` counts the pause as proof that an earlier time persists, so it believes a heartbeat that had waited in the socket. It is a hole in the fix for [pause-turns-time-back](pause-turns-time-back.md).

## Fix

None yet.

## Test

None yet.
