# Behind a proxy, a slow upload never finished

## Found by

A second check of clients.

## How it showed

A client followed its events and uploaded a file through nginx. Every try was broken off after 1.2 s, and after 90 s no row had arrived.

## Cause

A proxy passes no heartbeats, so the client must grow patient. It counted failures for the whole session, and each reopening of the event stream set that count back.

## Fix

Each call also counts its own failures, and a connection's patience goes by the call that it is waiting on.

## Test

`ClientPatienceTest.aSlowCallGrowsPatientThoughOthersSucceed`.
