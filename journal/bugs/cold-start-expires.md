# An overloaded cold start lets a few accepted trades expire

## Found by

`experiments/overload/full-size cold`, which offers 25,000 trades a second by name to a network that has just started.

## How it showed

At `0a201260`, 35 and 24 of a million trades were taken on both sides and then expired, in time and for both parties. [Earlier builds](../one-budget-of-work.md#at-full-size) lost 174 to 1,221.

## Cause

Most ledgers [took no notice of the lag](../one-lag-for-all.md) until they had many sides open and had settled some. Meanwhile they took everything. The model lost 381 trades at twelve times what it first carries.

## Fix

The lag now counts at every ledger on a busy route, whether or not anything settles. That cold start loses none. [One controller](../one-controller.md), [refusing last retries](../last-retries.md) and [a fairer line at each host](../long-pauses-and-fair-lines.md) came before.

**Part is open.** What is taken in the first second or two, before any lag shows, can still be more than the network carries in a trade's whole time.
`bench` now writes when each side of an expired trade was accepted, in `expired.csv`.

## Test

`OverloadByNameTest.andOneAtTwelveTimes` and `aColdStartAmongManyLightLedgers`. `andOneAtTwentyFourTimes` is expected to fail.
