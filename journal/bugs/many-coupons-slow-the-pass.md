# Many coupons slowed the pass

## Found by

A tester's script, `payouts/many-coupons-slow-the-pass`.

## How it showed

500 coupons took over 75 s to pay at a ledger of 50,000 accounts.

## Cause

Each account cost a step for every action, whether it held anything or not.

## Fix

An account costs a step for each action in which it has a position. With over 16 actions, those are found from its balances and from an index of the saved positions.

## Cost

Such a pass builds that index in its first entry, which is longer if millions of accounts have traded since the record time.

## Test

`ManyActionsTest.aPassSpendsNoStepOnAnActionInWhichAnAccountHasNothing`.
