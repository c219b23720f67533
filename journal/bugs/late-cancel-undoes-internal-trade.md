# A cancel that had come too late undid an internal trade

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A trade inside one ledger settled, and a cancel was then answered `settled`. After a restore the desk sent all three requests again, and the trade ended `cancelled`.

## Cause

No neighbour saw the trade, so it has no legs in suspense. The quarantine stops it from settling again before its cancel comes.

## Fix

The ledger cannot work out the first answer. "It waited, and was cancelled" and "it settled, and the cancel was too late" leave the same backup and the same requests. So it asks its operator.

In a quarantine, the cancel of an internal instruction is only recorded. `clear-alarms` puts the instruction on hold anew, so no earlier release counts, however careless. The operator then cancels it again, or releases it if it had settled. With no ruling it ends `cancelled` at its deadline. Legs in suspense end the doubt by themselves.

That covers every internal instruction, since a parent and its child may both be lost. Telling desks to leave such a cancel out was tried first, and is no fix.

**Cost:** an internal instruction that had been cancelled is `held` until that ruling, and its ticket's next use waits as long.

## Test

`DoubtfulCancelsTest` runs both histories. The simulator's operator gives the ruling too. The tester's script releases everything before `clear-alarms`, which must not settle a cancelled trade, so it needs one more release afterwards.

The quarantine and its tests have since given way to [epochs](../epochs.md), with `EpochTest`, `ClaimTest` and `LostInstructionsTest`.
