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
| `fb9ed20e4` | 100,000 | 120 s | 29 of 60 million |

## Cause

[Three causes](../backlog-or-overload.md) were found in the load model and mended before the run at `266c48667`. The cause of its 143 is not known, and we did not record when they fell due.
A guess is that they were accepted just before one of [that run's stalls](../where-the-time-goes.md#the-three-dips), which no door can foresee.

## Fix

It is open. `bench` now lists when each side of such a trade was accepted, and by which ledger, in `expired.csv`. In the last run, 28 of the 29 had one side accepted 6.3 to 8.3 s after the other. So that side had probably been refused and sent again, and was taken with too little time left.

## Test

It has none.
