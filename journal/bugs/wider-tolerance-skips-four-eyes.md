# A wider tolerance took a purchase past its threshold

Found by a tester of the core.

## How it showed

Under a threshold of USD 2,500, a purchase for 2,490 was open when the depository widened the tolerance. It paid 2,540 with no approval.

## Cause

The rule counted the tolerance only when the instruction came. Matching uses the tolerance of the moment.

## Fix

A purchase is judged again at the price that it matches at. If that crosses its threshold and nobody has approved it, it waits, and the approver sees that price. Only trades whose two amounts differ pay for the check.

## Test

`FourEyesByNameTest.aWiderToleranceTakesNoPurchasePastItsThresholdUnapproved`.
