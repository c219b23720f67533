# A node did not start under ProcSubset=pid

## How it showed

It failed at once, on `/proc/uptime`.

## Cause

That file told a suspended machine from a stepped clock, and the hardened unit hides it.

## Fix

`SystemClock` reads the same clock by `clock_gettime`.

## Test

`SystemClockTest` compares the two. A network was also started by hand with `/proc` mounted `subset=pid`.
