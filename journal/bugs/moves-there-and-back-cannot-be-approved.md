# Two moves that fund each other cannot be approved

## Found by

A tester of rebuilds, on real processes, before the change was released.

## How it showed

All of 100 shares were moved out, 40 were moved back, and a sale of 40 settled. After a rebuild, each approval got `insufficient_balance`.

## Cause

The sale is booked first, and moves are booked one at a time.

## Fix

**Open.** The approved moves would have to be booked as one. Until then the operator rejects both, and the desk enters their net under a new reference.

## Test

`DoubtfulMovesTest.twoThatFundEachOtherCanBeApproved` is expected to fail.
