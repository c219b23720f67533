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
- **Disks that have long been slow can be foreseen.** That was [a bug of its own](slow-disks-make-late.md).

## Test

`FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow`. It is expected to fail.
