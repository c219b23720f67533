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

The first is the one to take, and is not in the product yet. With it, a cash leg waits whenever the roots are parted just after DECIDED has left, and so does each later outcome for that bank. Two tests of `AbsentRefereeTest` kill the cash root at that moment and demand both legs, and they fail. The scenario of lost secrets cuts that link at that moment too, and would race. All three must first be replaced by tests that are as strict, and the patch needs the seeds and the tests on real processes.

## Test

`WitnessTest`, in `simulator`. `norDoesOneThatGoesBackWithItsKeeper` shows what is left, and is expected to fail.
