# A desk learned which securities other desks held

## Found by

A tester's script, `secrets/desk-learns-what-others-hold`.

## How it showed

An action stayed `due` for seconds only if somebody in the ledger held the security.

## Cause

A desk was shown the whole ledger's status.

## Fix

It is shown that of its own accounts, which is `paid` at once if they surely held nothing. A desk of 10,000 accounts or more, and any desk while a payout is held, still gets the ledger's status. The manual lists that.

## Cost

A desk's read visits its accounts for each action that is due.

## Test

`DividendTest.aDeskThatHeldNothingIsNotToldThatAnotherWaitsForCash`.
