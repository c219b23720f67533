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

That left a foreign snapshot past the real log's end, at a ledger that had only ever had one leader. But a majority held whatever a snapshot holds, so `upgrade` also refuses one that half of the logs fall short of. At first only sound logs counted, so two torn last batches let a stranger through.
Comparing the books' histories would have needed a replay of each replica, for the same verdicts.

## Test

`StartErrorsTest.aDiskOfAnotherNetwork`, `GatheredUpgradeTest.anotherNetworksFolderOnAMachineIsRefused` and the three after it, and `ShutOutTest.anotherNetworksBackupIsRefused`. `SurveyTest` also checks that no two disks of one group are told apart, through cuts, elections and wiped disks.

## Cost

With one machine gone and another far behind, or two that damage has left far behind, `upgrade` refuses until the old release has let them catch up.

## Still open

A backup of 0.1.0 or 0.2.0 names no owner, and neither does anything else in it. Two networks that were set up alike could write the same bytes, so `restore` cannot refuse one and take the other.
The neighbours refuse it unless its links are at their positions. `UpgradeTest.anotherNetworksBackupOfAnEarlierReleaseIsRefused` is expected to fail.

Likewise, `upgrade` takes two folders of another network that are far ahead of the one real folder. They look like a group with one replica far behind, which must upgrade, and the neighbours refuse the result on the same terms.
`GatheredUpgradeTest.andSoAreTwoSuchStrangers` is expected to fail.
