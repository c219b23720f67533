# A suspended child's shares left after its parent's rebuild

## Found by

A tester of restores, on real processes.

## How it showed

A custodian suspended a child after its backup. The child's delivery kept trying, and settled between the end of the rebuild and the operator's `suspend`.

## Cause

The rebuild opened every link at once, and a suspension could be repeated only afterwards.

## Fix

A ledger that may have lost a restriction [comes back drained](../lost-controls.md), until an operator has entered it again and run `resume`. That costs one more step after such a loss. The drain is logged before the ledger serves, so there is no race.

## Test

`LostControlsTest.aSuspendedChildThatKeepsTryingDeliversNothingAfterARebuild`, which gives the child 30 s of tries.
