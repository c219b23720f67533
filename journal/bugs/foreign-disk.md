# One disk from another network overwrote two sound ones

## Found by

The tester of replicas and disks.

## How it showed

A replica on a test network's folder won an election, and its peers copied its 50 accounts over their 2.

## Cause

Nothing on a disk said whose it was.

## Fix

The manifest names the operator's first authority, and a start refuses another's. A restore takes the owner from the backup. See [the manifest](../manifest.md).

Data and backups of earlier releases name none, and are stamped at their first start. So `upgrade` compares the replicas' histories, and refuses two that no one group could have. Those differ in an entry at the same position, or in the term of a committed one.
The second outlasts the log, because a snapshot records where each term ended.

## Test

`StartErrorsTest.aDiskOfAnotherNetwork`, `GatheredUpgradeTest.anotherNetworksFolderOnAMachineIsRefused` and `ShutOutTest.anotherNetworksBackupIsRefused`. `SurveyTest` also checks that no two disks of one group are told apart, through cuts, elections and wiped disks.

## Still open

Old data passes if its log does not overlap the real one, and its terms fit. That takes a real ledger that has never had a second leader, as any restart of it gives, and a foreign snapshot past its last entry. It then looks like a replica that is far ahead.
Comparing the history in the books would tell, but each release's books open only after a replay, which yields just the furthest. `SurveyTest.andEvenIfThisGroupHasHadOnlyOneLeader` is expected to fail. `upgrade` keeps every old folder.
