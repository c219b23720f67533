# An allegement did not show after every link was cut

## Found by

The outside check at `8e9f676d7`, on 32 idle cores. Its other 82 checks passed.

## How it showed

Every link in the network was cut for 14 s or more. Six seconds after they were back, an institution instructed a purchase by name from a fund. Listings at that fund still lacked the allegement 16 s later, and the purchase expired unmatched. The check counted 20 such listings among 1,603 cases. We read only the first three, which were all of this purchase.

## Cause

It is not traced, and the run was not repeated. Look first at the [admission controller](../one-controller.md), which is new, and which keeps some offers quiet after a delay.

## Test

There is none but the outside check, which draws its faults afresh.
