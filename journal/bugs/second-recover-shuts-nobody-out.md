# A second `recover` shut nobody out

## Found by

A tester of the keeper, on real processes.

## How it showed

One `recover` ran out of time, and the ledger came back by itself. Later, `recover --even-if-running` exited 0 and replaced nothing.

## Cause

The marker of a recovery under way was deleted only if the command saw its end.

## Fix

The marker counts only without `--even-if-running`, and only while one of its successors answers. So running `recover` again before any has been started makes a new set of folders.

## Test

`DisasterTest.aRecoveryThatNobodySawEndDoesNotPassForTheNext`.
