# A crash skipped the precautions of an accepted loss

## Found by

Our own reading.

## How it showed

After `vouch --accept-local-loss`, a leader could die just after its election. The next one served with no holds, and with every old token.

## Cause

The acceptance was only in memory. A leader inferred it from a mark beyond its log, which the blank entry of an earlier election hid.

## Fix

The acceptance is a loss that every replica saves before any votes, under [one rule](../one-rule-for-a-start.md).

## Test

`LostDisksTest.anAcceptedLossBringsItsPrecautionsThoughEveryLeaderDiesAsItIsElected`.
