# The client kept leaving a sound follower for a leader that it could not reach

## Found by

A second check of clients.

## How it showed

A slow batch was broken off 11 times at a follower, and failed after 30 s.

## Cause

After 150 ms, before the first heartbeat is due, the client asked who led and went there, though that replica had just failed it.

## Fix

For a leader that has failed this client and not answered since, it leaves a replica only once a heartbeat is overdue.

## Test

`ClientPatienceTest.aFollowerIsNotLeftForALeaderThatIsOutOfReach`.
