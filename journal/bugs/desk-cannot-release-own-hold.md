# A desk could not release its own hold

Found by a tester of clients.

## How it showed

A desk held a wider credential's trade while that awaited approval. After the approval, its release got 403.

## Cause

The wait for approval bore the maker's sub-tree, which the desk's hold inherited.

## Fix

A hold that is placed on such a wait belongs only to whoever placed it.

## Test

`FourEyesTest.aDeskReleasesTheHoldThatItPlacedWhileAWiderMakerAwaitedApproval`.
