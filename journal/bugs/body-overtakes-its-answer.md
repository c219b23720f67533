# A body that overtook the answer to a call was lost for good

## Found by

`TrunkTest`'s property, once busy trunks gathered their bodies. 0.5.0 has it too, but only while parcels wait for boxes.

## How it showed

A ledger rotated its card while a circuit restarted. One side's last body never arrived, and nothing told either side.

## Cause

A trunk serves pairs of cards in turn, and a circuit has two pairs during a rotation. So a body under one pair could pass the answer to a call, which went under the other. The caller took it for a body of the old session, and dropped it. Only a later body would have shown the gap.

## Fix

A caller that has dropped a body under another pair than its answer's calls again. That also works through a trunk that runs 0.5.0, which ordering by sender would not.

## Test

`TrunkTest.evenIfItsLastBodyOvertakesTheAnswerToACallUnderAnotherCard`.
