# Two wrong BICs are not compared

## Found by

A tester, with two sese.023 messages that each named a third firm's BIC.

## How it showed

Both were accepted. The opposite happens too: a right pair is refused when one side gives a name and the other a BIC, or a firm's full name in place of its ledger's.

## Cause

A ledger knows only its own name, and no BIC. A side that gives only the other's BIC therefore has nothing for the other's message to be compared with.

## Fix

None yet. Matching by name gives each ledger a card with its names and BICs. Until then, give `party` on both sides.

## Test

`NamedPartiesTest.aSideThatGivesOnlyTheOthersBicCanBeCheckedToo` is expected to fail.
