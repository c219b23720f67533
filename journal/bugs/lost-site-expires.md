# Accepted trades expire when a site is lost under overload

## Found by

`bench --by-name` with `full-spikes` on 128 machines, with one near site cut off. [Where the time goes](../where-the-time-goes.md) has each run.

## How it showed

Both sides of a trade were accepted, it could have settled, and it expired. Nothing was half done or left locked.

| Build | Offered a second | The cut | Expired |
|---|---|---|---|
| `eecf645c9` | 60,000 | 42 s | 911 |
| `58c030431` | 60,000 | 42 s | 371 |
| `2754d6d7a` | 60,000 | 42 s | 32 |
| `266c48667` | 100,000 | 120 s | 143 of 60 million |

## Cause

[Three causes](../backlog-or-overload.md) were found in the load model and mended before the last run. The cause of its 143 is not known, and we did not record when they fell due.
A guess is that they were accepted just before one of [that run's stalls](../where-the-time-goes.md#the-three-dips), which no door can foresee.

## Fix

It is open. `bench` now lists when each side of such a trade was accepted, and by which ledger, in `expired.csv`. That run has not been repeated since [all ledgers read one lag](../one-lag-for-all.md).

## Test

It has none.
