# An allegement did not show after every link was cut

## Found by

The outside check at `8e9f676d7`, on 32 idle cores. Its other 82 checks passed.

## How it showed

Every link in the network was cut for 14 s or more. Six seconds after they were back, an institution instructed a purchase by name from a fund. Listings at that fund still lacked the allegement 16 s later, and the purchase expired unmatched. The check counted 20 such listings among 1,603 cases. We read only the first three, which were all of this purchase.

## Cause

The record shows the allegement at last, 22 s after the purchase was taken. So its guess had lasted that long.
A window's peak lag fades at half the speed of the clock, and the pacer took any high peak for a queue. A cut of 14 s was therefore remembered as a queue for 28 s. During a queue a guess lasts half of its time, and only one guess a second may then end.

## Fix

A lag of over 2 s is an outage, and the peak fades from 2 s however long it was. Fixed in `30d361b4`.

## Test

`OverloadByNameTest.everySaleWithNoBuyerIsAllegedWithinFifteenSecondsOfAnOutage`. After outages of 9, 14 and 19 s, the slowest allegement had taken 16 to 18 s.
