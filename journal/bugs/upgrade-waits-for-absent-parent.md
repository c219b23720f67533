# An upgrade stopped a custodian whose parent was down

## Found by

A tester, in both runs of `console3/leave-trusts-level-before-notice`.

## How it showed

The depository was paused, and a custodian was upgraded from 0.5.0. It then refused every read and write until the depository was back, and `upgrade` waited past its `--wait`.

## Cause

We had guessed that the switch counts as a restart of the whole group. It does not: a ledger serves after its switch with both parents down.
The custodian was the last operator on the earlier release, so `upgrade` went on to restart the network's keeper. A ledger whose keeper restarts [needs its referee](absent-referee-stops-writes.md), and the command then waited for cover that could not come.

## Fix

`upgrade` leaves a running keeper alone while any ledger of the folder has no leader, and says to run it again later. The earlier release's keeper serves upgraded ledgers. On separate machines the operator restarts the keeper, and the manual now says when.

## Cost

With a ledger down, the command waits 20 s for a leader before it says so.

## Test

`KeeperUpgradeTest`, and `SwitchTest.aLedgerServesAfterItsSwitchThoughBothItsParentsAreDown` for the cause that it was not.
