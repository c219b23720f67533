# A trade that had ended read "100 remaining"

## Found by

Our own reading.

## How it showed

A trade in parts was cancelled, or expired, before its first part. Its event and its advice said "0 settled, 100 remaining".

## Cause

Only a trade that has partly settled has a status for its rest, and the text took the lack of one to mean that it was open.

## Fix

The text goes by the instruction's own status where no part has settled.

## Test

`PartsTest` in `api`.
