# Two replicas on each other's disks started empty

## Found by

A check of upgrades and disks.

## How it showed

Two sound volumes were swapped while the third replica lagged. Five acknowledged moves were lost, with no warning.

## Cause

A host reads only the folder that has its name, and made a new one beside the other's.

## Fix

A start refuses a data directory that holds another host's log or snapshot, and none of its own. A folder that was set aside under the host's name and a suffix does not count.

## Test

`StartErrorsTest.anotherReplicasDisk`.
