# A second amendment undoes a reallocation

## Found by

A tester's script, `mixed/second-amendment-undoes-reallocation`.

## How it showed

A desk reallocated a sale from account `a` to `b`, and then amended its price. A file that knew only `a` sent the next amendment. That was accepted, and `a` delivered. Without the desk's amendment, the file gets `revision_conflict`.

## Cause

Any amendment sets the reallocation number back to 0. [The guard for amendments that name no number](console-amend-undoes-reallocation.md), `Reallocation.wouldBeUndone`, acts only while that number is above 0.

## Fix

None yet. The instruction must remember through its amendments that it was reallocated.

## Test

`AmendmentsTest.aSecondOneMustKeepThoseAccountsToo` is expected to fail. The script is in `finds/`.
