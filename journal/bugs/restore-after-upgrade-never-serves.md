# A backup from before an upgrade never serves

## Found by

A tester of the operator's tools, on real processes of `f7c1955e`.

## How it showed

A ledger was upgraded, and lost its disks and its keeper before the next backup. The restored replica ran the new rules and the two empty ones the old. They refused each other for good.

## Cause

An emptied replica starts under the earlier rules, and moves on when a peer or the keeper shows it the Stop. Books from before the upgrade have none.

## Fix

A restore writes a Stop into the books, from the rules under which empty disks start to its own. A tester of this fix found that a folder made after the upgrade did not know those rules. It is now given them, as `releases/before`.

## Test

`.ci/check-switch` ends by restoring 0.4.0's backup into a replaced replica of the upgraded network, and rebuilding it.
