# A fund's dated sales stop the other ledgers in its process

## Found by

The tester of the later fixes to memory, in one run.

## How it showed

A fund with four ancestors in its process sent dated sales until its first 429. When the date opened, unrelated ledgers that held under 1 KB refused new sales and accounts.

## Cause

[Only the fund's own share is capped](one-institution-stops-packed-network.md). Each ancestor adds EXPECTs that nobody counted when the sales were taken.

## Fix

None. The heap is by then really full, so the refusals are what keeps the process alive. The sales would have to be refused when they are taken,
which needs each ancestor's EXPECT charged to its process in advance, and a dated sale sends its ancestors nothing before its date. A `memoryMib` for each ledger keeps its room from the others.

## Test

`ProcessMemoryTest.norWhenItHasFourAncestorsInTheProcess` is expected to fail.
