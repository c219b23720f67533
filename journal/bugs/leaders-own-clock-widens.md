# Clocks that were within the margins expired a ledger's open instructions

## Found by

Simulator seeds in which only minorities fail: three of 4,200. The second cause was found by reading. No release had the widening.

## How it showed

A ledger widened its descent though no two ledgers' times were over a second apart. A funded sale expired up to 23 s before its deadline.

## Cause

- After a jump that looks like a suspension, a leader has no agreed time until its followers answer, and its estimate is its own clock. A parent's time that arrived in that moment was compared with it.
- A child adds its own comparison to its parent's, which may be 10 s old. If the parent's time had moved in between, that move counted as skew.
- A suspension of under a second was followed as a change of the wall clock. The next large step read the uptime, and counted that suspension again.

## Fix

- A comparison counts toward the descent only while a majority's clocks give the time.
- A leader whose time moves by over 100 ms forgets its comparisons, and makes them again.
- The uptime is read whenever the wall clock has moved by 50 ms.

## Test

`SkewTest.aLeadersOwnWrongClockWidensNothing`, and the two after it.
