# Issued tokens got 503 in each election

## Found by

A check of replicas.

## How it showed

16 of 10,276 requests failed over six hand-overs.

## Cause

`Authenticator` refused an issued token whenever the replica knew no leader.

## Fix

It refuses only once the replica has ceased to be caught up, which takes at least 2.5 s. An election is much shorter. Writes and fresh reads wait for the new leader, and check the credential there. No queue is needed.

## Test

`LapseTest.nobodyLapsesAtRestOrInAFailover`, and `ElectionTest.anIssuedTokenWorksThroughAnElectionButNotOutOfTouch`.

## Cost

A replica that is cut off serves a revoked token its books as they stand for up to 5 s, and not 3.
