# A fresh read lacked a leg that was in suspense above

## Found by

The simulator, once it drew [wider disasters](../wide-disasters.md).

## How it showed

A custodian read its own account without a delivery. In another run an institution read a fund's omnibus without a purchase.

## Cause

A rebuilt custodian whose clients had lost nothing counted as having lost nothing itself. And a ledger looked for stray legs only before it asked its parent, which could hand one down meanwhile.

## Fix

Any child that was rebuilt too may own a stray leg, and a ledger looks again once its parent has answered. More reads fail until suspense is empty.

## Test

`RebuildReadsTest.aBankAsksItsParentWhichWaitsForTheBanksOwnStrayLeg`. The second cause has only the seeds.
