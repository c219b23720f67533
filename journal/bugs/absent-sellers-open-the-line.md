# A flood of purchases whose sellers were away told parties late

## Found by

The load model, while we checked whether a refund should count as work done.

## How it showed

A buyer's bank or custodian could carry 200 trades a second, and was offered more for 26 s. Trades that settled, that both sides had entered and lost, and that were told late:

| Limit | A second | Sellers away | Before | After |
|---|---|---|---|---|
| The bank | 1,200 | 90% | 812; 1,303; 271 | 1,023; 0; 0 |
| The bank | 1,200 | All, for the first 10 s | 1,499; 920; 1,456 | 2,995; 1,923; 0 |
| The custodian | 1,200 | 60% | 1,833; 8,924; 0 | 5,915; 8; 0 |
| The custodian | 1,200 | 90% | 331; 2,040; 0 | 1,174; 773; 0 |
| The custodian | 600 | All, for the first 10 s | 1,647; 6,384; 461 | 6,736; 28; 0 |
| The custodian | 1,200 | All, for the first 10 s | 0; 19,206; 0 | 3,875; 872; 0 |

## Cause

Buyers who wait for their sellers filled the [window](buying-branch-expires.md) and sent nothing, so the lag went. Two seconds later the whole line was let go at once.
Its bids were refunded within a second, which was taken for the route's rate, and the window grew to many times what the route could carry.

## Fix

The line is never let go. Its window grows while the lag is short, and a queue takes that back. A second in which the line was full moves the rate by a quarter, and refusals go on until the line is empty.

| Also tried | Result |
|---|---|
| A refund does not count as work | Worse: behind the bank, with 60% away, 1,149 were told late where none had been. There the refunds are the work |
| A window by settlements alone | With 60% away, 1,459 were lost against 34 |

Some are still lost unlocked, as in a [slow spell](slow-spell-refuses.md): a rate that was measured on cheap work is too high for what follows.

## Test

`OverloadTest.soDoesOneInWhichMostSellersAreAway`, and the one after it.
