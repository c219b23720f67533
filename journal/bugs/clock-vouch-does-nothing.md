# A vouch for clocks that had just been set succeeded, and changed nothing

## Found by

A lead of a check of the second fixes to marks and clocks, which was that `vouch --clocks-are-right` might do nothing.

## How it showed

On real processes it did end a parent's hold on a restarted ledger. But if the clocks had been set since the start, it said that the ledger goes by its own clocks, while the log kept to the earlier time.

## Cause

A process believes a step only after ten minutes. Until then there is no leap to allow, and the leader took that for success.

## Fix

It succeeds only if the agreed time is then what the leader's machine shows. The refusal says to restart the replicas.

## Test

`LogTimeTest.aWordForClocksThatHaveJustBeenSetIsRefusedWhileTheLogDoesNotGoByThem`.
