# An upgrade finished one that had been undone

## Found by

A check of upgrades and restores.

## How it showed

An upgrade was killed and undone, and the ledger ran on. The next adopted the first one's drafts, and five moves were gone.

## Cause

Any draft beside any kept folder was taken for work in progress.

## Fix

No run uses another's drafts. It puts back whatever has not run on the new release, and replays again.

## Test

`UpgradeTest.theDraftsOfOneThatWasUndoneAreNeverAdopted` and `oneThatWasCutShortAmongItsRenamesIsFinished`.

## Cost

A rerun repeats the replay.
