# A copy never finished on a slow link

## Found by

A check of replicas and disks.

## How it showed

At 20 Mbit/s a copy of 15 MB had used 188 MB after 75 s, and had been given up 16 times.

## Cause

Each part of 1 MiB was asked for again after 300 ms, and sent again whole. The repeats queued ahead of the next part and multiplied. Runs of pages did the same.

## Fix

A copy travels in slices of 16 KiB. `FetchWindow` sizes each round of slices or pages to take about half a second, and waits by the last round's time before it asks again. A repeat counts as a sign of life. Only backing off would have left messages of 1 MiB, which on a slower link outlast the connection's wait for a receipt.

## Test

`SlowLinkTest`, at 0.3, 2.4 and 20 Mbit/s.

## Cost

A copy takes about six more round trips to reach full speed.
