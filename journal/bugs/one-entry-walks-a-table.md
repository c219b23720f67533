# One entry walks a whole table

## Found by

Reading the code for the cause of [another stall](accepting-allegements-hangs-ledger.md).

## How it showed

No run has shown a stall from these. Their work grows with the number of open instructions, and nothing else is applied meanwhile.

## Cause

Several changes concern every open instruction, and each had a loop of its own.

## Fix

A `Sweep` visits 2,000 rows a millisecond, and its place is stored. Slots differ between replicas, so it keeps the rows in order of age, for eight bytes a row. A wider margin, a new calendar, a new tolerance and the end of a quarantine simply use it. Four changes must seem to act at once:

| Change | Until the sweep reaches a row |
|---|---|
| A revoked card | The party takes its hold before it does anything, and reads show the hold already |
| A channel's new epoch | That pair sends, hears and matches nothing, and its allegements are hidden. Its notes are kept for the end |
| A listing with decimals | The party compares its decimals with the list whenever it moves |
| An allocation of suspense | A look-alike takes its hold before it does anything |

**Part is open.** A restore, a rebuild, and each late word or ruling after one still visit every open instruction in one entry.

## Test

`SweepTest`, one case of `FullTablesTest` for each of the first three, and `RebuildSweepsTest`, whose case of a restore is expected to fail.
