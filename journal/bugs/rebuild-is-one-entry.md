# A rebuild holds all its evidence on the heap

## Found by

Reading, when the rebuild was written.

## How it showed

No run has failed. A busy root with a backup that is a day old would need gigabytes.

## Cause

All testimony is gathered, and then booked in one log entry.

## Fix

**Open.** Two designs were considered, and neither was built.

| Design | Obstacle |
|---|---|
| Book each of a parent's pages as it comes | The child's position for each posting comes later, so a table as large remains |
| Ask every witness for one range of cut-offs at a time | A child that is being rebuilt too answers from its own evidence, so the whole branch must go range by range. This is the one to try |

An institution's unclaimed legs would stay on the heap under either.

## Test

`RebuildTest.noEntryOfARebuildGrowsWithWhatWasLost` is expected to fail.
