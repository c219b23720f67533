# Purchases whose sellers were away kept the buyers' line shut

## Found by

A check of the fixes to deadlines, before they were released.

## How it showed

During a pause of the cash root for 15 s, a buyer instructed 1,000 purchases whose seller was on hold. For 25 s after the root was back, its new purchases waited on an idle network, and 7 of 15 expired.

## Cause

A place in the [buyers' window](buying-branch-expires.md) lasted for eight times the recent peak of the lag, up to 10 s, and the stall was that peak. A purchase kept its place after its bid was refunded. The window applied for as long as anybody waited.

## Fix

The window and the peak end two seconds after the lag does. A refunded lock gives up its place, and counts as work that the route has carried.

## Test

`PacingTest.norAfterALongStall` and `norWhileTheLagLasts`.
