# Old data on every replica hid lost local work

## Found by

Our own reading, before the release of 0.2.0.

## How it showed

If every replica was put on old data and no link had moved since, moves, cancels and revocations were gone with no alarm.

## Cause

Nothing outside the data directories knew of them.

## Fix

Each process keeps the position of the last request that it has applied in `known/`, beside `node.json` (`HighWater`, `Marks`). A replica that has caught up with a group that lacks it serves no client, and as leader takes no request,
until the right directories are back or an operator vouches. Claims and timers go on, and a parent that is ahead still freezes the ledger. Nothing leaves the machine, so no parent learns of local work.

If `known/` goes back too, no fix is possible within the promises. Take two runs, one with a local move that is then rolled back on every machine, and one without. Privacy demands that the neighbours saw the same bytes in both, and the machines
are the same, so the replicas must act alike. The second must serve. A message each minute, whatever the work, would reveal nothing and bound the loss. But every backup would then be behind within a minute, and no restore would ever serve.

The mark is written up to five times a second, and is not synced, so directories that lack only the last moments pass. Empty disks pass too, since a restore begins with those.

## Test

`OldDirectoriesTest` and `MarksTest`. `KnownIssuesTest.wholeMachinesThatLackOnlyLocalWorkAreNotServedFrom`, in `replica`, shows what is left, and is expected to fail.

## Cost

Up to five small writes a second at a busy host.
