# Books that were known to be old went on working

## Found by

Checks of the core and of the operator's tools, in the first fix for [old-directories-unnoticed](old-directories-unnoticed.md).

## How it showed

With old data directories on every replica, and `known/` intact:

1. Clients were refused, but a dated transfer that had been cancelled was paid. The right directories were then behind their parent for good.
2. The ledger confirmed its parent's old backup.
3. A replica that had been down during the lost work served fresh reads without it.
4. Ticks carried the old log past the marked index, and after a restart all served it.
5. Two replicas that set damaged snapshots aside erased their marks, and a move was lost with no alarm.

Marks also missed the last second or two before a stop, and empty disks.

## Cause

Each replica judged its own mark, once it had caught up with a leader, and then stopped only its own clients. A log that recovered to nothing was taken for a restore. The file was written later, on a timer.

## Fix

The judgement moved to before the election. Greetings carry the marks, and no replica votes while every log lacks one. With no leader there is no entry, link or witness, and a restart finds the same disks.
A restored replica says that it is one, so empty disks need no exemption. The file is written in the turn that applies the request.

## Test

`OldDirectoriesTest` and `MarksTest`. `RandomFaultsTest` keeps marks too, and shows that a minority's lost disks stop nothing.

## Cost

Claims and timers wait too while the disks are known to be old. Starting every replica on an empty disk takes a restore or a vouch.
