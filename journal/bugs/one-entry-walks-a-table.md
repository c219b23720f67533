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

A restored ledger gives up its open instructions before it serves: 1,000 in the entry that confirms it, and up to 2,000 in each that its leader logs after that. The other choice was to serve at once, and to treat a row as given up by its number. Then matching, funding, controls and every read would each have had to ask, as they do for a revoked card. A ledger that is being restored serves nobody anyway.

**Part is open.** A rebuild visits every open instruction in one entry when it begins, when it drops its records, and when it ends. Since [epochs](../epochs.md), a late word or a ruling visits only those from before the loss that have no outcome yet.

## Test

`SweepTest`, one case of `FullTablesTest` for each of the three, and `RebuildSweepsTest`, whose case of a rebuild is expected to fail.
