# Disks from before an upgrade are recovered under the release before it

## Found by

A tester of the operator's tools, on real processes, before it was released.

## How it showed

A fund's data and its keeper went back to before the upgrade. Its rebuild ran under 0.4.0, and waited for ever for a testimony that it could not read.

## Cause

Data is run by the release that wrote it. Its neighbours still went by the level that it had announced.

## Fix

A witness goes by the level that each question states, so the rebuild ends. If that is the first level, it also logs that the neighbour has gone back, and sends it nothing higher until it says otherwise.

The ledger serves under 0.4.0 until `upgrade` is run again. Each process warns of that as it starts, and `recover` and `rebuild` end by saying so. It does not upgrade by itself, since the same state follows when an operator has gone back on purpose.

## Test

`SwitchTest.aNeighbourThatIsRebuiltUnderTheFirstLevelIsSentNothingAboveIt`. The messages have none.
