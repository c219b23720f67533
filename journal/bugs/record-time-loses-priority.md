# A trade lost its funds while it waited for a record time

## Found by

A tester's script, `payouts/record-time-loses-priority`.

## How it showed

A funded purchase of priority 9 lost its cash to priority 0, and expired.

## Cause

The depository refunds locks for about ten seconds before a record time. The party took that for an absent counterparty after 1.75 s.

## Fix

While its own register would not admit an attempt, a party counts that as a stall of its route.

## Test

`ExcusedWaitTest.aPurchaseKeepsItsCashWhileItWaitsForARecordTime`.

## Cost

One whose counterparty really is absent keeps its funds until about 4 s after the record.
