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

## Why it is open

No design avoids the wrong answer without letting one neighbour's outage stop a root. [The attempt](../root-seal.md) has the model and the argument.

| Option | Why not |
|---|---|
| The custodian tells the root what its child claims, and the root stops | Any institution could then stop a root |
| The custodian passes up the root's own seal on that settlement, which no child can forge | It was built, and the test passes with it. But the root still serves its old books until the custodian is rebuilt |
| No outcome leaves a ledger before its bookmark is placed | It would not help here: a ledger goes on after 500 ms without its parent, or one outage would stop everything below it |

## Test

`RestoredTogetherTest.aRootOnOldDisksIsFoundOutThoughItsOnlyWitnessIsLostToo` is expected to fail.
