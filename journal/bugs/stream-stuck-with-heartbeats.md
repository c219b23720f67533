# A stream had heartbeats and no events

## Found by

A check of replicas.

## How it showed

At a follower that heard its leader and could not reach it, a stream had 0 of 6 events and 90 heartbeats.

## Cause

"Caught up" was set once, and never lapsed.

## Fix

A follower counts as caught up only while it has lately held all that a leader committed, and that leader hears it (`Currency`). Otherwise its role is `catching_up`. Its streams go quiet and then end.

## Test

`LapseTest.aFollowerThatMissedAnEntryAndCannotSaySoLapses`.
