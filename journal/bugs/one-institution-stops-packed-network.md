# One full ledger stops the others in its process

## Found by

The tester of the fixes to liens and memory. In 0.2.0 that process would have gone on until its heap ran out.

## How it showed

One institution opened accounts until it got 429. The other ledgers in its processes, which had no memory limit either, then refused new work too.

## Cause

[A process that is short](uncounted-memory.md) squeezes every ledger that has no limit, and not only the one that filled it.

## Fix

None yet.

## Test

`ProcessMemoryTest` is expected to fail.
