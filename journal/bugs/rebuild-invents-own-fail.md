# A rebuild made a counterparty's fail into the desk's own

## Found by

A tester of the core, on real processes.

## How it showed

A matched sale failed because its buyer held it. After a rebuild it was sent again, and its fail read `late_instruction`. One from the backup read `unmatched`.

## Cause

The cause was judged from the restored books, which had lost how the sale stood at the cut-off.

## Fix

Nobody else knows that either, so such a fail has the cause `lost_work`, and is not the desk's own. The tester's script demands the first cause, and cannot pass. An instruction that is sent again only after `clear-alarms` is still called late.

## How it ended

Since 0.6.0 [no request from before a loss is judged again](../epochs.md), and the fix above is gone. No instruction from before a loss records a fail.

## Test

`RebuildOpenMatchesTest.noFailIsMadeUpForTheLostSpan`.
