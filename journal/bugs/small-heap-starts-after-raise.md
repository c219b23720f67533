# A replica served with too small a heap

## Found by

A check of the operator's tools.

## How it showed

The limit was raised while one replica, whose heap had been missed, was down. It started, and was ready with 218 MiB where 2,564 were needed.

## Cause

A start checked only the limit on its own disk, before it caught up.

## Fix

The limits are checked against the heap every second. A process that is too small warns, and fails `/v1/ready`. It does not halt, since it may be part of the majority, and it cannot refuse the entry without diverging.

## Test

`MemoryRaiseTest`.
