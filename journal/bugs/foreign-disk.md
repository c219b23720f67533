# One disk from another network overwrote two sound ones

## Found by

The tester of replicas and disks.

## How it showed

A replica on a test network's folder won an election, and its peers copied its 50 accounts over their 2.

## Cause

Nothing on a disk said whose it was.

## Fix

The manifest names the operator's first authority, and a start refuses another's. A disk that was upgraded or restored is stamped at its first start. See [the manifest](../manifest.md).

## Test

`StartErrorsTest.aDiskOfAnotherNetwork`.
