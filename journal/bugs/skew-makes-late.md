# Clocks that were seconds apart made outcomes late, and expired funded trades

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

With the cash root's clocks 4 s ahead, a funded trade that was instructed 10 s before its deadline was taken, and expired. With them behind, a cut-off passed that much later, and its refund could miss the deadline.

## Cause

Cut-offs go by the cash root's clock, and the ladder allows other ledgers' to differ by one second. Leaders compared their clocks, but only to raise an alarm.

## Fix

That comparison now tells each leader how far the fastest and the slowest clock above it are from its own. If those are over 1.5 s apart, it [widens its descent](failovers-exceed-ladder.md#fix) by the difference.
So such a trade is refused as `deadline_too_near`, and one with more time settles by the deadline on the fastest of those clocks.

We did not make the near trade settle. The cash root cannot tell that it is 4 s ahead from all others being 4 s behind. In that case the deadline is really 6 s away, and an attempt could end late.

## Test

`SkewTest`, and `FailoversInTurnTest.soIsItWhenTheCashRootsClocksAreWrong`. They [replace one](../loosened-checks.md#two-tests-of-known-issues) that demanded that the near trade settle.

## Cost

While clocks differ so, near deadlines are refused, even those that would have been kept. The news takes up to 10 s to be noticed, and [under a second](closing-trade.md) to be taken back.
