# An outcome is late if every step turns slow after its lock was made

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

A trade is instructed ten seconds before its deadline on a quick network, and its claim is lost. At its cut-off every round trip grows to 400 ms, and seven leaders fail in turn. The refund reaches the deepest fund about 14 s late.

## Cause

The outcome needs 19 s to come down. No choice of cut-off helps, since the trade had only ten, and nothing gave cause to refuse it.

## Fix

None is possible for slowness without a bound. Take two runs that are alike until the fund has locked and claimed: in one the claim arrives, and in the other it is lost. If nothing more reaches the fund before the deadline, it cannot tell them apart, so it [may not end its lock](partition-keeps-locks.md).
A network that was quick until then gave no cause to refuse the trade. The lock shows as overdue, and both parties get the same outcome.

That proves less than that every late outcome here is inevitable:

- **A given slowness could be outlasted** by a longer ladder, at the price of ten-second deadlines. The 19 s above are what our failovers take, and no lower bound. But each ledger must miss its leader, vote and commit before it may pass the outcome on. That is three and a half round trips with its link, or 9.6 s for seven, against a descent of 5.75.
- **Slow disks could be foreseen, and are not.** Round trips that stay slow are [measured and allowed for](failovers-exceed-ladder.md), but the quickest of them wait for no sync. With every disk 120, 150 and 250 ms slow for 90 s beforehand, seven failovers took 5.7, 6.5 and 9.5 s, and nothing was widened.
  An idle ledger makes no sync to measure. At a busy one, a widening would take over 9 s from every open trade in each [slow spell](slow-spell-refuses.md), which is far likelier than seven failovers in turn. So this is open, and not impossible.

## Test

`FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow` and `aRefundIsBookedByTheDeadlineWhenEveryDiskHasLongBeenSlow`. Both are expected to fail.
