# A test of the client's stream fails about one time in ten

## Found by

CI, on another machine.

## How it showed

`ClientPatienceTest.aStreamThatMovesToTheLeaderGoesOnUntilTheLeaderHasAnEvent` never heard the leader's event. In a loop it failed twice in sixteen runs.

## Cause

The test was wrong. A client that follows events greets its spare connections after a random 400 to 1,200 ms. If that came before the stream moved, at 500 ms, the stream's request went behind a greeting.
The scripted replica never answered the greeting, but did answer the stream. Replies go in order, so the client took the stream for the greeting's reply. No real replica does that.

## Fix

The scripts answer a greeting at once. One other script had delayed it past a later reply. No assertion has changed.

## Test

The same test, in a loop.
