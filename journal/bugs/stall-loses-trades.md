# Trades were lost after a brief stall

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

[Runs of `brief-stall`](../pacing-by-window.md#a-stall-and-the-compiler) lost from 20 to 7,046 trades. In the one that was sampled, the compiler took up to five of eight cores for seven seconds after the stall.

## Cause

The load model loses trades in the same way if a stall is followed by 10 s at a lower speed. The backlog's lag then passed 3 s, and buyers took turns in the crowd of dated instructions.
One that settled freed no place there, and above a lag of 1.5 s none was let out. So they waited unlocked until they expired.

## Fix

Buyers have [a window of their own](buying-branch-expires.md), in which each that ends makes room.

| Speed after a stall of 3 s, at half of capacity | Lost of 14,512, before | After |
|---|---|---|
| A half | 3 | 0 |
| A third | 112, and 291 never taken | 8 |
| A fifth | 247, and 599 never taken | 69, and 533 never taken |

The last two rows are overloads, and have [that limit](slow-spell-refuses.md).
With the fix, `taskset -c 28-31 ./tidewater scenario brief-stall` passed on four cores of a machine at a load average of 40 to 50: capacity was 2,170 a second, and all 32,544 trades settled.

At `2c1d88f3` we repeated the two runs that had lost most, once each, on eight cores of a machine at a load average of 30 to 60. Nobody was told late.

| Options | Before: capacity; lost | Now: capacity; lost | Last slow trade, after the stall |
|---|---|---|---|
| Two compiler threads | 31,068; 7,046 | 20,580; 0 of 308,700 | 7.8 s |
| Both trap limits at 1 | 22,095; 417 | 10,483; 0 of 157,250 | 8.8 s |

Capacity was lower and the losses had not come in every run, so the model is still the better evidence of their cause.

## Test

`OverloadTest.aStallThatLeavesTheHostsAtHalfSpeedLosesNoTrade`.
