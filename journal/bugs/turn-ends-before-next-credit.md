# A turn ended before the next credit, so a larger payment starved

## Found by

A check of the core.

## How it showed

An account got 100 every second, and a new payment of 100 took each credit. A payment of 120 was still short after 60 credits. One of 300 settled.

## Cause

A turn had to close a quarter of its gap in each period, which is half of the time that the gap should take to fill, and at most 10 s. That can be less than the time between two credits.

## Fix

A period that has not done enough is drawn out, to twice the time between payments like the one that earned the turn, or to half of the expected time. It is not drawn out while a payment that the balance covers has under 5 s left, or a quiet account would let funded payments expire for a credit that may never come.

## Test

`TurnTest`.

## Cost

On an account whose credits stop during a turn, covered small payments wait longer, but not past their deadlines. More large trades get their turn, so over ten seeds `thin-market`'s mean share went from 100.28% to 100.13%, and its worst from 99.27% to 98.51%. Asking for three times the evidence before a long turn gave 100.28% and 98.56%.

So a line's first turn is now drawn out only if credits are over 5 s apart. Drawing out no first turn at all failed `TurnTest`. Over 60 seeds, whose deviation is 0.7:

| Drawn out | Mean | Worst of the first ten | Seeds under 99% |
|---|---|---|---|
| Never | 100.22% | 99.27% | 4 |
| Always | 100.07% | 98.51% | 3 |
| All but a first turn | 100.19% | 99.04% | 2 |
| As now | 100.20% | 99.35% | 1 |

The mean is back. The count of misses is too small to rank these.
