# A ledger's own last disks stayed halted

## Found by

A tester of the keeper, on real processes.

## How it showed

After a start on empty disks had halted, all three right disks were put back. They halted too, as if they had come from the broken run.

## Cause

The keeper's flag that a run had been taken was never cleared, and any books of that run were judged by it.

## Fix

Under [one rule](../one-rule-for-a-start.md), a loss is saved on the disks that it is true of, and the flag only tells old machines to give way.

## Test

`LostDisksTest.theLastDisksServeAgainAfterEmptyOnesHaveHalted`, and `start.pml`.
