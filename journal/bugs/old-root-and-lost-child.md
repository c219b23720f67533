# A root on old disks serves without a transfer that only a lost child saw

## Found by

The simulator, in seed 7000735, with no keeper and no bookmarks. A script then showed it with bookmarks.

## How it showed

The depository delivered its own shares to an institution while it was cut off from the cash root. Its whole machines then went back, and the institution's custodian was lost at the same time.
The depository served with those shares in its own account again, and raised nothing. The rebuilt custodian did not book them, suspended the institution, and raised `child_differs`.
So the institution's books keep shares that no ledger above holds for it. It cannot deliver them while it is suspended.

## Cause

A ledger learns that its disks are old from its keeper, its parents or its children. Here there was no keeper, [the cash root had no bookmark of that work](../bookmarks.md#what-no-rule-can-notice), and the one child that had seen it had forgotten.
The institution still knows, but its custodian cannot tell a child that lies from a parent that has gone back.

## Fix

The custodian passes the root's seal down, and the institution shows it in its testimony. The custodian shows it to the root before its own rebuild ends. The root stops, and the two are rebuilt together, so nobody is suspended and the transfer comes back.

The root still serves its old books until then. [No design avoids that](../root-seal.md#what-is-left) without letting one neighbour's outage stop a root.

## Test

`RestoredTogetherTest.aRootOnOldDisksIsFoundOutThoughItsOnlyWitnessIsLostToo`, and `LossProofsTest` for a trade.
