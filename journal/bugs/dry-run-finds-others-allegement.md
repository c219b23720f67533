# A dry run found another desk's trade

Found by a tester of privacy and four eyes.

## How it showed

One dry run of 17,460 rows gave a desk the size and the amount of another desk's trade, and left no trace.

## Cause

A desk could name any allegement, and was told whether its terms fitted. Ids count from 1.

## Fix

Only a credential for the whole ledger may name one, as only it may list them. A desk instructs the terms, which is recorded, and loses the check for `resembles_own`. Random ids would have kept that, but would have changed every stored id and the listing's order.

## Test

`DeskByNameTest.aDryRunAnswersARightGuessAsItDoesAWrongOne`.
