# A spell of slow syncs expired trades that were taken

## Found by

`experiments/spell/run syncs`, on `medium --by-name` at 14,000 a second, on 8 cores of a busy machine. Syncs took 100 ms for 20 s.

## How it showed

Of 510,596 trades that could have settled, 17,611 were taken on both sides and expired, and 10,424 still did after a first fix. Nobody was told late.
Offered 30,000 a second with no spell, 275 trades also expired beside 465,850 that settled.

## Cause

There were four, which [slow syncs](../slow-syncs.md) has with their figures.

1. A host whose disk had turned slow went back to syncing on its loop, so each commit waited for several syncs.
2. Those round trips widened the descent, which took over ten seconds from trades that were already open.
3. Pacing took the disks' time for a queue, and shut its window.
4. A guess that had waited gave way to notes, just before its counterparty's turn came, and the notes had too little time. In the model this is also what loses trades in a lasting overload.

## Fix

Nearly whole. A slow disk is synced beside the loop, and syncs that the ladder has room for widen nothing. Each leader logs its sync time, and pacing leaves that out of the lag. A guess lasts while notes would be too slow.

At 10,000 a second, 8,248 expired before, and **56 still did** in the one run of the shipped code. Nearly all had been refused in the spell, and were taken after it with under 3 s left, when their counterparties had turned to notes.
[Such retries are now refused](../last-retries.md). The run with slow syncs has not been repeated since.

Nothing can promise this for every disk. A trade waits for some fifty syncs in a row, so far slower ones, or a near deadline, can still leave it too little time.

## Test

`SyncsTest`, `DescentGaugeTest`, and in `OverloadTest` `syncsOfATenthOfASecondRefuseNothingAndLoseNothing`, `norDoSlowerOnes` and `aLongSpellAtAFifthAmongManyLedgersLosesNoTradeByName`.
For the retries, `OverloadByNameTest.aLastRetryAfterAStallIsNotTakenWithTooLittleTime` and `FloodTest.aTradeThatWasPutOffIsNotTakenAtItsLastRetryThoughANewOneIs`.
