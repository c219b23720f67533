# `recover` ignored the keeper that had the books

## Found by

A tester of the operator's tools, on real processes.

## How it showed

The machines were lost between `replace --keeper` and the restart. `recover` used the new, empty keeper and advised a rebuild, which served books with no account.

## Cause

Nothing recorded the former keeper.

## Fix

`replace --keeper` notes it in the operator's folder. If the successors find nothing at their keeper, `recover` gives nothing up, and names every former one and `--former-keeper`.

## Test

`DisasterTest.machinesThatAreLostWhileTheKeeperIsBeingMovedComeBackFromTheFormerOne`.
