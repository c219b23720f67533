# A custodian saw which credit funded a fund's trade

## Found by

A check of access and privacy.

## How it showed

In the custodian's statement of an institution that held 20,000 shares, each of its fund's deliveries of about 100 came 21 to 66 ms after the credit that funded it.

## Cause

A ledger that was short as a whole skipped the pause, because its parent knew that already. A fund's parent does, but it relays the fund's messages at once to a custodian that sees only the institution.

## Fix

A fund never skips the pause.

## Test

`PauseTest.aFundPausesEvenIfItWasShortAsAWhole`, and the `FUNDS` attack of `TimingLeakTest` and `scenario timing-leak`.

## Cost

Every short trade of a fund now pauses, so a chain of them takes longer. In `scenario timing-leak`, with ten minutes to go, the median pause is 52 s.

We replayed seeds 1 to 10 of the twelve liquidity workloads with no ledger skipping a pause. Only `thin-market` changed its share of the ideal count: the worst fell from 99.24% to 99.00%, and the mean rose from 100.24% to 100.45%. No worst p99 moved by more than 10 ms.
