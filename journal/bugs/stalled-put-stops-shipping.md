# One stalled upload stops all shipping

## Found by

A tester of what the system assumes of other standards, on real processes of `f7c1955e`.

## How it showed

An HTTPS store stopped reading one PUT. The leader shipped nothing more for as long as that connection lasted, and raised no alarm. One GET that was cut short also ended a whole export.

## Cause

The JDK's `HttpURLConnection` has no limit on a write, and closing it waits for the writer's lock. A GET's body was read outside the library's retries and its time limit.

## Fix

The store is called through the SDK's Apache client, which resets the socket at the time limit. A body is read inside the call.

## Test

`ObjectStoreTest`.
