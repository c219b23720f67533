# A cancel that had come too late undid an internal trade

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A trade inside one ledger settled, and a cancel was then answered `settled`. After a restore the desk sent all three requests again, and the trade ended `cancelled`.

## Cause

No neighbour saw the trade, so it has no legs in suspense. The quarantine stops it from settling again before its cancel comes.

## Fix

**Open.** The ledger cannot work out the first answer. "It waited, and was cancelled" and "it settled, and the cancel was too late" leave the same backup and the same requests.
It could ask its operator, as for a [move](refused-move-is-booked-after-rebuild.md). Every cancelled internal trade would then stay open until its desk had been asked, and a careless release would settle it. That was not built.

The desk knows which it was, so the runbook now leaves out a cancel that was answered `settled`. A trade that has been undone can be instructed anew.

## Test

`QuarantineTest.aCancelThatCameTooLateForAnInternalTradeDoesNotCancelIt` is expected to fail.
