# An overloaded buyers' branch took trades that then expired

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

Offered twice what the buyer's bank can carry, 17,313 trades that were never put off did not settle. The model also shows [late outcomes](overload-tells-late.md), which nobody had looked for.

## Cause

Only sales were paced, by the lag that the seller's side sees. Buyers took turns only from a lag of 3 s. By the time that a PING had waited so long, the queue behind it held up to 10 s, and whenever the reading dipped, new buyers passed those who waited.

## Fix

Each ledger has a window of purchases and payments too (`trade.PayerLine`). It applies from the same lag as the sellers', and holds three seconds of what the route settles. The rest wait in order, with nothing locked.
Once the route's rate is known, a new one whose turn would come too late gets 429. A buyer makes no bid while its securities route is much the slower, since the bid would outrun its EXPECT and fail.

| Bottleneck; offered | Before: settled of capacity; accepted and expired; told late | After |
|---|---|---|
| The buyer's bank; twice its capacity | 92%; 17,313; 134 | 105%; 0; 0 |
| The same; three times | 52%; 47,870; 15,491 | 105%; 0; 0 |
| The same; six times | 17%; 114,492; 45,082 | 106%; 0; 0 |
| The buyer's custodian; twice | 11%; 36,913; 0 | 106%; 0; 0 |
| The same; six times | 2%; 119,700; 0 | 104%; 0; 0 |

These are 40 s of the load model at a capacity of 500 a second, with deadlines 20 s away. Its capacity is only approximate, so a share can pass 100%.

| What did not work | Why |
|---|---|
| Pacing the sellers by the lag below the cash root. Not built | A seller does not know its buyer. One slow or lying child would slow every seller, and a seller with few trades behind that child would still be told nothing |
| Bidding behind a slow custodian | 19% to 50% of capacity: each trade crossed the queue three times |
| A window that followed the best second | The custodian settles in waves, which it fed: up to 5,068 attempts lapsed |
| Forgetting the rate when the line empties | Refused purchases came back together with no time left, and 1,674 expired |

## Test

`OverloadTest.whatASlowBankCannotCarryIsRefusedAndNotLeftToExpire` and `aFloodOfABuyingBranchSettlesAtCapacityAndTellsNobodyLate`. The model's buyers now send a refused purchase again, as its sellers do.
`purchasesThatHaveTimeWaitTheirTurnAndAreNotRefused` and `PacingTest.buyersWhoseSellersAreAwayDoNotKeepTheLineWaiting` cover ordinary use.

The buyer's bank had been left out of four tests of overload, and its own demanded only 60% of capacity. That is now 90%, and it is back in the two tests of stalls. The other two judge what sellers are refused, so the flood above stands in for them.
A slow custodian is new to the model. After a stall near its capacity it loses nothing, but takes longer than its backlog needs, since the bids that were held up all fail.

## Cost

0.2.0 never put off a purchase for pacing. The sale of a purchase that is refused stays open with nothing locked, until the buyer gets in or it expires.
