# An allocation settled a cancelled purchase

## Found by

A tester's script, `losses3/allocation-settles-cancelled-purchase`.

## How it showed

An institution was lost with its bank. A purchase that was open in the backup had been cancelled, and its successor had settled with the same ticket and cash account. The operator allocated both legs to the successor's accounts. The cancelled purchase then became `settled`, and the successor's claim was refused.

## Cause

`Traces` took legs for an instruction's own if any of them was allocated to any of its accounts. The shared cash account was enough.

## Fix

All the legs must have been allocated, each to that instruction's account for that leg. One leg is not enough, since it may be the one whose account two instructions share. The plain trade's path does not change.

An allocation names only an account. So it cannot tell apart two instructions that have the same accounts for every leg. The money is then where it belongs, whichever of them claims it.

## Test

`ClaimTest.norIfBothLegsAreAllocatedToItsSuccessor` and `norIfOnlyTheirSharedAccountHasBeenAllocated`.
