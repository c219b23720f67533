# The console dated a payment by the trades' cut-off

## Found by

A tester of the clients, on real processes of `a45120b9`.

## How it showed

After the trades' cut-off and before the payments', a payment with no date got the next business day. It did not match the payee's instruction for today.

## Cause

The form took `business_day` from the calendar for every kind of instruction, and that goes by the cut-off for trades.

## Fix

The calendar gives the business day of each kind, and the form takes the one for its action.

## Test

`ConsoleMatchingTest.aPaymentWithNoDateGoesByThePaymentsCutOff`.
