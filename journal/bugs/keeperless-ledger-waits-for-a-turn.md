# A ledger with no keeper never served after its second loss

## Found by

The simulator, in seed 31, once half of its disasters had bookmarks (b986e900).

## How it showed

A bank with no keeper was rebuilt, later went back to old disks, halted, and was rebuilt again. It then said `serving`, but took no work and answered no neighbour.
A child that was being rebuilt asked it for ever. A change of the bank's leader would have ended that.

## Cause

Accepting a loss makes a ledger owe a turn. One that has never had a keeper takes no turns, so it owes that one for good, which is harmless.
But a halt began the leader's start again as "yet to turn" whenever a turn was owed. Nothing then took that turn, and the start never ended.

## Fix

Only a ledger that takes turns waits for one (`StartProof.beginAgain`). If it is given a keeper later, it still takes the turn that it owes.

## Test

`BookmarksTest.aLedgerWithNoKeeperServesAfterASecondLossOnDisksThatShowTheFirst`.
