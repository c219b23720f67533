# One disk from another network overwrote two sound ones

## Found by

A check of replicas and disks.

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

## Data that names no owner

A backup of 0.1.0 or 0.2.0 names no owner, and neither does anything else in it. Two networks that were set up alike could write the same bytes, so `restore` cannot refuse one and take the other.
Likewise, two folders of another network that are far ahead of the one real folder look like a group with one replica far behind. Both now need the operator's word, `--adopt LEDGER`.

`upgrade` does not ask for it when every log can be compared with the others. Nothing is then replaced that the old release would have kept, and a word that every upgrade needed would be typed without thought.

Adding this showed that `upgrade` also dropped the owner of data that had one: it read no manifest, and its drafts named nobody. It now refuses replicas that name different owners, and a draft keeps the name for the start to check.

The tests are `UpgradeTest.anotherNetworksBackupOfAnEarlierReleaseIsRefused`, `GatheredUpgradeTest.andSoAreTwoSuchStrangers` and `dataThatNamesItsOwnerKeepsItAndNeedsNoAdoption`, and `.ci/check-upgrade`.
What is left is among the [assumptions](../../docs/start/assumptions.md#whose-data-it-is).
