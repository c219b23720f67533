# A ledger cannot go back from a level that nobody uses

## Found by

A tester of rolling upgrades, on real processes of `f7c1955e`.

## How it showed

One ledger tried a release that speaks one more level. No neighbour had it, and yet going back was refused.

## Cause

`Levels.whyUnfit` goes by what this ledger has told its neighbours, and not by what they speak.

## Fix

Not made. To allow it whenever no neighbour speaks that level is one line, but is unsafe: a neighbour that is upgraded before it hears of the return would send messages that this ledger cannot read, and their link would stop. The ledger must first withdraw its SPEAKS and see that acknowledged, which belongs in `model/switch.pml` first.

## Test

`LevelsTest.aLedgerCanGoBackFromALevelThatNoNeighbourSpeaks` is expected to fail.
