# Two live replicas wait for the third

## Found by

A review of [the pact](../pact.md), before the release of 0.6.0.

## How it showed

F and L took X for dead, and pledged to work only with each other. L died, and X came back. F and X were a majority, but served nobody. 0.5.0 served there.

## Cause

Only L can release F, since L's word would otherwise be false. The two pledged when X's connections closed, and a live replica that hears nothing closes them too.

## Fix

They now pledge only when a call to X is refused. Two cases are left:

- A firewall that rejects connections gives the same answer as a machine on which nothing listens. Have it drop them.
- X did end, and restarts. L fails or is cut off from F after X has heard both, and before its release has reached F. That is usually one round trip.

F's log then gives the `vouch` command that frees it.

## Test

`PactTest.aThirdThatOnlyHungUpServesWithTheOneThatOutlivesTheLeader`. `soDoesOneWhoseFirewallRefusedThem` is expected to fail.
