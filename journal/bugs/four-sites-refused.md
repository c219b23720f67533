# `provision` refused hosts that had room

## Found by

Our own review, by reading.

## How it showed

With four sites or more, a plan that fitted was refused for putting a majority in one site.

## Cause

Each replica went to the least busy core. Sites with many cores and little memory filled first, and left the last ledgers fewer than three.

## Fix

A machine is passed over, and is not reserved for a root, if that would leave too few places for the ledgers to come.

A check of this fix found it short for five replicas, where one choice could use up a place that the same ledger's next replica needed. Those now count too.

## Test

`MachinePlacementTest.fourSitesOrMoreAreRefusedOnlyIfNoPlanFits`, on 2,000 seeded fleets, and `norAreHostsForFiveReplicas` on 20,000.
