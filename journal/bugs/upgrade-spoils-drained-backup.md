# An upgrade spoiled the backup taken for it

## Found by

A check of upgrades and restores.

## How it showed

A drained ledger's 0.1.0 backup was one message behind each way once the new release had run, and so never served.

## Cause

Those books have no record of pings, so all their past messages counted as unmeasured, and the first command sent a PING.

## Fix

`Lag.restore` starts such books at their links' present positions.

## Test

`UpgradeTest.upgradedBooksSendNoPingForTheirPast`.
