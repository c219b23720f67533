# One disk from another network overwrote two sound ones

## Found by

The tester of replicas and disks.

## How it showed

A replica on a test network's folder won an election, and its peers copied its 50 accounts over their 2.

## Cause

Nothing on a disk said whose it was.

## Fix

The manifest names the operator's first authority, and a start refuses another's. A restore takes the owner from the backup. Data and backups of earlier releases name none, and are stamped at their first start. So `upgrade` still cannot tell such a folder that has been put in a stopped replica's place: `GatheredUpgradeTest.anotherNetworksFolderOnAMachineIsRefused` is expected to fail. Comparing the logs' entries would catch it only until a snapshot has replaced them. See [the manifest](../manifest.md).

## Test

`StartErrorsTest.aDiskOfAnotherNetwork`.
