# A root serves old books until a witness is back

## Found by

The model in [the root's seal](../root-seal.md), before the release of 0.6.0.

## How it showed

A root's machines went back to before a delivery that its receiver had booked. While the receiver's custodian was cut off, the root told the deliverer `expired`.

## Cause

The root hears just what sound books would hear beside a child that is only down.

## Fix

[A decision waits for its witness](../outcomes-wait.md), which for a root is the other root. No payment or free delivery leaves before the other root's bookmark reaches it, and no trade's cash while the cash root is uncovered. Those take about 45 ms longer, and wait while the other root is down.

No rule at the start could have done it. A root that restarts while one child is down hears the same bytes whether its disks are current or lack what only that child saw.

**What is left.** A covered cash root pays for a trade as soon as its keeper has the decision, and tells the depository at the same moment. It can still refund that trade if its machines and its keeper go back together, the depository has heard neither DECIDED nor a later bookmark, and every child that was paid is silent at the start.

## What would close it

A fix exists, and it cannot be free. Take two runs in which the cash root has MATCHED, and its link to the depository is then cut.

1. The claim arrives and the root pays the seller's bank. Both banks fall silent, and the root and its keeper go back to before the claim.
2. No claim arrives. Both banks fall silent, and the root and its keeper lose power at that earlier moment.

The root's disks, its keeper and all that the depository holds are the same in both, so the root acts alike. If it refunds, the first run is half done. So either it does not pay in the first run before the depository has heard, or it does not refund in the second while those banks are silent.

| Way | Result |
|---|---|
| It pays only once the depository holds a bookmark (`experiments/witness/trades-wait.patch`) | It closes the case: the expected failure below passes, and `FailoversInTurnTest` and `BriefOutageTest` still do. In the simulator a lone trade takes 198 ms in place of 195, and 319 ms either way at 100 a second. It has not been timed at full size |
| After a start with no whole run, it refunds nothing until the banks have answered | Not built. Old books may lack the attempt, and so cannot name its banks. One absent bank would then stop the watermark, and with it every trade, unless each MATCHED that they cannot place were held at the depository |

The first works, but is not in the product, because of what it costs in an outage.

In the simulator, 200 trades run at 20 a second through one bank on each side, and a fault strikes halfway (`experiments/witness/RootOutageCostTest.java`, three seeds). The table counts parties with no outcome 5 s after the last deadline. Buyers bid, as they do by default.

| Fault | Sellers, without the wait | Buyers, without | Sellers, with the wait | Buyers, with |
|---|---|---|---|---|
| None, or both roots lose their leaders | 0 | 0 | 0 | 0 |
| The whole cash root is down | 2 | 43 to 44 | 2 to 4 | 43 to 44 |
| The whole depository is down | 42 to 43 | 0 to 2 | 3 to 4 | 59 to 65 |

With no bids, 4 to 8 of each are late in either outage, with the wait or without. With no fault a trade takes 304 to 337 ms without the wait, and 325 to 333 ms with it. It has not been timed at full size.

So losing those leaders made nobody late, but an outage of the depository does. The cash root still decides the trades that it has MATCHED for, and the first of them stops its link to each bank. The refunds behind it wait, so buyers' cash stays locked for the whole outage, although their path to the cash root is sound. Fewer sellers are late, since they no longer hear of the bids. One payment already stops a bank's link in the same way.

A fix without that cost would let refunds pass a settlement that waits. A link keeps its order, so the cash root would have to put off the booking itself until it had logged the depository's answer. That is not built.

The patch has the model, the manual and the tests too. Two tests of `AbsentRefereeTest` and the scenario of lost secrets part the roots as soon as the depository has the secret, so it has them wait until the cash has left. The scenario passed its first 13 trials with it on two cores. The next one, a whole restart, expired there, as it did in a build without the patch. Of 15 seeds that ended, 14 passed. In seed 9 a funded internal deal ended `expired` and `overloaded`, and the cause is not known. The full CI has not run with it.

## Test

`WitnessTest`, in `simulator`. `norDoesOneThatGoesBackWithItsKeeper` shows what is left, and is expected to fail.
