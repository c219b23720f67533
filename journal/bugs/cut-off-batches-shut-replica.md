# Silent connections made a replica refuse every desk

## Found by

A check of the first fixes. No release had it.

## How it showed

Twenty desks lost their link 4,000 bytes into a large batch. Every other desk then got 429 at that replica.

## Cause

A body was counted at its declared length, and nothing ended it for an hour.

## Fix

Only what has arrived is counted. A client that stops in a body, or takes no reply, loses its connection after 30 s.

## Test

`HttpLimitsTest.aClientThatStopsInABodyOrWhoseRepliesAreInTheWayLosesItsConnection`.
