# A near miss showed another payment's amount

## Found by

A tester of the clients.

## How it showed

Forty payments differed from their receipts only in the date. For 24, `unmatched` showed a wrong amount too.

## Cause

The index sorts by date before amount, and the search read only 16 neighbours.

## Fix

It also reads the closest amounts under each other date.

## Test

`FullTablesTest.eachOfManyPaymentsWithAWrongDateIsShownItsOwnOtherSide`.
