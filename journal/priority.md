# Keeping funds for a higher priority

**Decision: a funded instruction has a lien against lower priorities from its pause, or its refund, until its next attempt has had its chance.**

## The problem

`BusyDayTest` settled a sale of priority 0 and let one of priority 7 expire. The higher one had locked, which took it out of the line, and was refunded. The shares were
earmarked for the lower one during the higher one's back-off, and an earmark held back every priority. `PriorityTest` has the other ways in: a newcomer, a second credit or a rise
in priority during a lower one's pause, a lower one whose counterparty comes during the higher one's pause, a failed bid, and a block's other accounts.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let a higher priority ignore lower earmarks, and no more | A lower one with a short pause, or none, still goes during the back-off. |
| Give a refunded instruction an earmark | It covers one account of a block, and a trade that keeps failing would starve its equals. |
| Keep the funds until the higher one ends | A sale with no buyer would stop its account until its deadline. |
| Liens, and earmarks counted by priority | Chosen. Priority 0 takes no lien, so ordinary traffic pays nothing. |

`dealer` and `thin-market` gave the same figures before and after over seeds 1 to 10. The worst share of any scarce workload was 99.56%, and the best advantage in `timing-leak` was 0.19.
