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
To wait for the bookmark there too is one line in `Unwitnessed`, and would put a beat on every trade.

## Test

`WitnessTest`, in `simulator`. `norDoesOneThatGoesBackWithItsKeeper` shows what is left, and is expected to fail.
