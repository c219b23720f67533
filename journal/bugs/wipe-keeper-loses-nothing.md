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
