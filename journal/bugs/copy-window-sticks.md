# A copy crawled over a wide link with a long round trip

## Found by

A check of the fixes, as a lead. A test then showed it.

## How it showed

With round trips of 300 ms or more, a copy went at 16 KiB a round, however wide the link.

## Cause

The window grew only after a round of under 300 ms, so distance passed for narrowness.

## Fix

A round is judged by how much longer it took than the last round of one slice.

## Test

`FetchWindowTest`.
