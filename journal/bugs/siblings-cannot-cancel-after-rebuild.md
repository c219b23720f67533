# Two funds could not cancel an old trade after a rebuild

Found by a tester of the fixes to privacy and four eyes.

## How it showed

Two funds had matched a trade under 0.4.0. One was rebuilt after the upgrade, and the trade stayed open though both cancelled.

## Cause

[Siblings no longer called each other](funds-trade-shows-outside.md), and a rebuilt ledger must call.

## Fix

Only siblings that have never spoken are barred from calling. New instructions are refused either way.

## Test

`FundsMailTest.siblingsThatSpokeBeforeTheUpgradeFindEachOtherAfterARebuild`.
