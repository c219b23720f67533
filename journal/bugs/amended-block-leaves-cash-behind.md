# An amendment into a block left the cash behind

## Found by

A tester of the clients, on real processes of `a45120b9`.

## How it showed

`amend --allocate` moved a purchase to two other funds. The first fund, which had never been named for cash, got no shares and paid for them all.

## Cause

A cash account that is left out follows the securities account. `amend` dropped it for a new `--account`, but not for `--allocate`.

## Fix

It is dropped for both. The amendment then needs `--cash-account` or `--allocate-cash`, as a new block does.

## Test

`ByNameTest.aTradeThatBecomesABlockLeavesNoCashAccountBehind`.
