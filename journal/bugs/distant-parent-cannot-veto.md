# A distant parent could not stop a leap of the log's time

## Found by

A check of the fixes to time.

## How it showed

With parents 140 ms away, a ledger that started with its clocks an hour ahead took its log with them.

## Cause

The leader asked every 250 ms with a new nonce, so no answer matched, and the parents seemed silent.

## Fix

The question stays the same until it is answered. However late the answer is, it can hold a leap back.

## Test

`LogTimeTest.clocksThatAreAheadAtAStartDoNotTakeTheLogWithThem`, at three distances.
