# An outcome is late if every step turns slow after its lock was made

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

A trade is instructed ten seconds before its deadline on a quick network, and its claim is lost. At its cut-off every round trip grows to 400 ms, and seven leaders fail in turn. The refund reaches the deepest fund about 14 s late.

## Cause

The outcome needs 19 s to come down. No choice of cut-off helps, since the trade had only ten, and nothing gave cause to refuse it.

## Fix

None is possible. Until it hears, the fund cannot tell this run from one in which the claim arrived, so it [may not end its lock](partition-keeps-locks.md). Any ladder is outlasted by some slowness.
Slowness that lasts is [measured and allowed for](failovers-exceed-ladder.md), and no longer [costs a group its leaders](thirty-terms.md). The lock shows as overdue, and both parties get the same outcome.

## Test

`FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow`. It is expected to fail.
