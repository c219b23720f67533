# A second `replace --keeper` forgot the keeper that had the books

## Found by

A tester of our fixes, on real processes.

## How it showed

After `replace --keeper` was run twice, as for a mistyped host, `recover` named only a keeper that had never run.

## Cause

[The first fix](recover-ignores-covering-keeper.md) noted only the last keeper that was replaced.

## Fix

Every one is noted and named, and `--former-keeper` takes a name.

## Test

`DisasterTest.machinesThatAreLostWhileTheKeeperIsBeingMovedComeBackFromTheFormerOne`.
