# `bench --wipe-keeper` lost nothing, and passed

## Found by

The last checks of 0.5, by reading a run's output.

## How it showed

Every check held, but `recover` said that no neighbour had a message that the ledger lacked, and `suspense list` said that it had never been rebuilt. So no run since `da3ecbf0` could have tried a rebuild. No release had the bug.

## Cause

The rig put back an older copy of one ledger's folder at its keeper. Since that commit a keeper also syncs each entry to one log beside those folders. It mended the folder from that log, as it should.

## Fix

The rig pauses the keeper, copies its whole disk, and later puts that back. A run fails unless `recover` says that the ledger is rebuilt.

## Test

`BenchCommandTest.rebuildsALedgerWhoseKeeperWentBackToo`. No test had run that option.

## A race in the copy

That test later failed on a busy machine, with five of six trades settled. In a short run the keeper is to lose everything since time zero, and the rig copied its disk at time zero, while the first sellers were instructing. If they won, the old books held the sixth seller as open. It then ended as `lost`, as promised, and the rig's desk instructs anew only what a ledger has forgotten. Delaying the copy by 400 ms gave the same failure. Such a copy is now made before the replay starts. The test is unchanged.
