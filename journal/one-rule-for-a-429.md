# One rule for a 429, and why an overload fed itself

**Decision: a new side is refused if it has less time left than it needs. The host's budget follows the time that confirming takes, and its queue refuses by rank.** [One controller](one-controller.md) has since replaced that rule.

The aim was one controller in place of eleven. **That is missed.** `RefusalRule` now holds the nine exits of `Pacer.admits` as one figure, but the window, the crowd, the ranks and the wake remain. The model's 150 cases take three minutes, and each of those controls holds up some of them.

## The collapse

18 ledgers were offered 5,000 trades a second by name, on four cores that carry about 1,300. They settled about 200. `LoadModel` settles 55 to 80% of its capacity at such loads, so the cause was outside the ledger.

Five of every seven sides that were taken had lost their counterpart. Ranks should prevent that, yet even the lowest rank was taken only 40% of the time. The driver's count of refusals by their message showed why.

1. A host could have 100 ms of work unconfirmed, and its clients a quarter of that. Confirming took about 300 ms, so the host took a third of what it could.
2. The rest waited, and after 2 s was refused in whole batches, whatever its ranks.
3. The sides that were taken in vain then used up the budget.

Each row is one run of 35 s, with the quick compiler only, on a machine whose load was 30 to 60. Differences under a third mean little.

| Build | Settled a second, in each 5 s from the 10th | Refused in whole batches, in 20 s |
|---|---|---|
| Before | 113, 217, 111, 190, 181 | Not counted |
| The learnt ranks also apply between queues | 475, 229, 141, 296, 378 | 64,712 |
| And the host's queue refuses by rank | 305, 275, 443, 1,597, 1,951 | 25,038 |
| And a budget of 300 ms | 1,466, 1,511, 1,276, 1,074, 1,051 | 0 |
| As built, with a budget of 100 to 300 ms and other changes up to `a9c4a117` | 1,233, 1,476, 1,104, 1,362, 1,519 | Not counted |

The second row's change gained nothing that could be told from noise, and was taken out again.

A machine that is short of processor does better too. At 500 trades a second with both compilers, which took half of the 4 cores, 41% of the ideal count settled before and 66% after. There were 21 elections before and none after, with no fault. These too are single runs, and the later build has those other changes.

## Notes

Two files of 20,000 rows for a later day let the pair's urgent trades expire, since answers went by age. In `OverloadByNameTest.filesForALaterDayHoldUpNoTradeOfToday`, of 120 trades with no id:

| Change | Settled | Median wait |
|---|---|---|
| Answers go by deadline, and a pressing offer passes them | 6. The rest were refused, since 1,024 notes were ahead in the channel | |
| Notes that have time fill the channel only for one round trip | 120 | 3.0 s |

## What failed

All in `LoadModel`, by name with ids.

| Try | Result |
|---|---|
| Buyers in line keep their bids, and sellers go 1.5 s or 4 s ahead | Three times the capacity of 500: 403 and 370 a second, against 393. Among 24 ledgers: 343 and 297, against 370. More sides were taken in vain |
| Each ledger steers its own highest rank by its line (`experiments/rank-limit`) | 355 against 393; 219 against 269; 118 against 165. The ledgers' limits drifted apart. Learning from what settles is what keeps them together |
| A side that is taken though its notes need half of its time starts the wake | With most sellers away it ended a loss of 271 late retries, which `LastRetries` refuses on real replicas. But two desks settled 307 a second where the test demands 400 |
| A side that needs notes has its last call at 48 commits, not 16 | No change. The trades that were lost had not waited in line |
- The host's wait first counted every answer. A leader that had been cut off for 3 s took its failed calls for a queue, and refused a sale with 10 s left (seed 54). Only results and refusals for overload count now.

## What is left

- A trade that has waited settles by READY: 33.6 inputs against 26.4. So by name an overload still settles at 60 to 85% of capacity.
- A refused side is still parsed, given its secret and encoded, which was a quarter of its leader's process.
- A host's time for applying outside its turns is not counted in its speed. The larger budget has not been tried on `full-auction`.
