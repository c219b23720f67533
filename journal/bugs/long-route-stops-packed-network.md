# A fund's dated sales stop the other ledgers in its process

## Found by

The tester of the later fixes to memory, in one run.

## How it showed

A fund with four ancestors in its process sent dated sales until its first 429. When the date opened, unrelated ledgers that held under 1 KB refused new sales and accounts.

## Cause

[Only the fund's own share is capped](one-institution-stops-packed-network.md). Each ancestor adds EXPECTs that nobody counted when the sales were taken.

## Fix

None yet.

## Test

`ProcessMemoryTest.norWhenItHasFourAncestorsInTheProcess` is expected to fail.
