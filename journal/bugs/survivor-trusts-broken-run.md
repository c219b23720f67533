# One survivor made a broken run pass for whole

## Found by

A tester of the keeper, on real processes.

## How it showed

Two replicas lost their disks as the keeper crashed, and the third, which lagged, stayed up. The ledger served with 1,089 of 1,103 confirmed moves, and no alarm.

## Cause

The leader inferred that its books came from a run by a flag at the keeper. That flag was set only if no replica was voting.

## Fix

Under [one rule](../one-rule-for-a-start.md), every replica saves the loss before any loads the run, and the next leader halts. It also halts if most disks are empty or old and the keeper has no whole run, even when nothing is loaded.
Such a start now needs `--accept-local-loss`, though the survivor may have lacked nothing.

## Test

`LostDisksTest.aSurvivorDoesNotMakeABrokenRunWhole`, `EveryStartTest`, and `start.pml`.
