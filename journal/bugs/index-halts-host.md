# The index of outcomes could halt its host

## Found by

Our own page on history, which admitted it.

## How it showed

A process that reached the JVM's limit on direct memory halted. So did its peers, which build the same index.

## Cause

Nothing compared the index with that limit. After 100,000 outcomes, which count 1.2 MB, a ledger's index also took 16 MiB in one table. A process with many ledgers paid that for each.

## Fix

Past a MiB, a new table is at most about as large as all before it. While indexes take over three eighths of the direct memory that [connections leave](little-direct-memory-halts.md), [the largest ledgers are squeezed](one-institution-stops-packed-network.md), with or without limits. The rest is for a copy's second index, and for the outcomes of what is open.

## Test

`ShortOfMemoryTest.soAreInstructionsBeforeTheirIndexFillsTheDirectMemory` and `PageIndexTest.itNeverTakesMuchMoreThanItsKeysCount`.

## Cost

A large index has up to five more tables, and a look-up misses the cache once in each.
