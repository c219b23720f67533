# Many desks, each within its quota, exhausted the heap

## Found by

A check of bounds.

## How it showed

Twenty-four desks each pipelined 20 MiB of batches at a replica with a heap of 364 MiB, and it ran out.

## Cause

Each credential could hold 32 MiB, and nothing bounded the sum.

## Fix

All quotas draw on one `RequestRoom` for the process. Credentials that hold much are refused first, so a flood does not shut out a quiet desk or the operator. A request that has begun is [not refused for its own size](full-page-always-refused.md).

## Test

`QuotaTest.credentialsShareOneRoomAndThoseThatHoldMostAreRefusedFirst`.

## Cost

On a small heap, 429s come sooner.
