# A ledger's question about the time showed when it had work of its own

## Found by

`PrivacyTest`, once another change had moved the question into its run.

## How it showed

Two runs that differed only inside an institution sent its bank different bytes, at different moments.

## Cause

The question had no timer, and left in the first turn after its 10 s. It also bore the agreed time, whose last digit follows the group's latest exchange.

## Fix

It has a timer, and bears a nonce.

## Test

`PrivacyTest.theOutsideIsTheSameHoweverHoldingsAreSplit`.
