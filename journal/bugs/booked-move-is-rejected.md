# A move was booked, and then rejected

Found by a tester of a desk's controls.

## How it showed

A waiting move was sent again after the rule had changed. It was booked, stayed among the approvals, and `reject` succeeded.

## Cause

Today's rule was consulted before the proposal. A waiting move did not own its reference either, so a sale could take it.

## Fix

A copy of a waiting request gets 423 under any rule, and anything else under its reference gets `reference_conflict`. A proposal that 0.4.0 left beside its booking is neither listed nor decided.

## Test

`FourEyesTest.aWaitingMoveOwnsItsReferenceUnderAnyRule`.
