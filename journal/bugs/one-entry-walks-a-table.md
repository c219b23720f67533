# One entry walks a whole table

## Found by

Reading the code for the cause of [another stall](accepting-allegements-hangs-ledger.md).

## How it showed

No run has shown a stall from these. Their work grows with the number of open instructions, and nothing else is applied meanwhile.

## Cause

Several changes concern every open instruction, and each had a loop of its own.

## Fix

A `Sweep` visits 2,000 rows a millisecond, and its place is stored. Slots differ between replicas, so it keeps the rows in order of age, for eight bytes a row. A wider margin, a new calendar and a new tolerance simply use it. Three changes must seem to act at once:

| Change | Until the sweep reaches a row |
|---|---|
| A revoked card | The party takes its hold before it does anything, and reads show the hold already |
| A channel's new epoch | That pair sends, hears and matches nothing, and its allegements are hidden. Its notes are kept for the end |
| A listing with decimals | The party compares its decimals with the list whenever it moves |

**Part is open.** A restore marks every open instruction in one entry, and a rebuild also ends them there. Since [epochs](../epochs.md), a late word or a ruling visits only those from before the loss that have no outcome yet.

## Test

`SweepTest`, one case of `FullTablesTest` for each of the three, and `RebuildSweepsTest`, whose case of a restore is expected to fail.
