# A full page of events was refused for ever on a small heap

## Found by

A check of the first fixes. No release had it.

## How it showed

With a heap of 177 MiB, `events?limit=10000` got 429 every time. On a larger heap, so did a page of 5,000 while another desk left its replies unread (stalled-desk-refuses-others).

## Cause

A page is read in steps and counted as it grows, so it could fill the [process's room](many-desks-exhaust-heap.md) by itself.

## Fix

A request that has begun is judged without its own bytes.

## Test

`QuotaTest.aRequestThatHasBegunIsNotRefusedForItsOwnSize`.
