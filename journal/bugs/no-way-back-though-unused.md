# A ledger cannot go back from a level that nobody uses

## Found by

A tester of rolling upgrades, on real processes of `f7c1955e`.

## How it showed

One ledger tried a release that speaks one more level. No neighbour had it, and yet going back was refused.

## Cause

A ledger's SPEAKS was a promise, which it made before it knew whether any neighbour had a use for it.

## Fix

One SPEAKS now only offers a level, and the same again promises it. A ledger promises only what its neighbour has offered too: [the options](../going-back.md).

## Test

`LevelsTest.aLedgerCanGoBackFromALevelThatNoNeighbourSpeaks` and the two after it, `SwitchTest.noLevelIsPromisedWhileAReleaseIsStaged` and the one after it, and `model/levels.pml`.
