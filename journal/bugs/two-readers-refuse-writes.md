# Three readers got another desk's writes refused

## Found by

A check of the fixes to links, copies and the console. No release had it.

## How it showed

On a small heap, three desks each read full pages of events. A fourth desk's single sales got 429.

## Cause

The pages filled the [process's room](many-desks-exhaust-heap.md) twice over, and then everything was refused.

## Fix

A credential that holds little can always send a short write.

## Test

`QuotaTest.credentialsShareOneRoomAndThoseThatHoldMostAreRefusedFirst`.
