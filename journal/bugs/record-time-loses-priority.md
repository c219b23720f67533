# A trade lost its funds while it waited for a record time

## Found by

A tester's script, `payouts/record-time-loses-priority`.

## How it showed

A funded purchase of priority 9 lost its cash to priority 0, and expired.

## Cause

The depository refunds locks for about ten seconds before a record time. The party took that for an absent counterparty after 1.75 s.

## Fix

While its own register would not admit an attempt, a party counts that as a stall of its route.

That also excused an absent seller, and funded purchases of another security expired behind it (a tester's script, `claims3/absent-seller-holds-cash-at-record`). So the wait now gives way to an affordable instruction that would otherwise expire, as saving up does.

## Test

`ExcusedWaitTest.aPurchaseKeepsItsCashWhileItWaitsForARecordTime` and `butNotFromAnAffordableOneThatWouldExpire`.

## Cost

One whose counterparty really is absent keeps its funds until about 4 s after the record. One whose counterparty is ready can lose them to a lower priority that is about to expire, since the two look alike.
