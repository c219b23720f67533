# A worksheet made an urgent trade expire

## Found by

A tester of the clients.

## How it showed

A worksheet amended 20,000 purchases that were due in days. The pair's notes stood still for 45 s, and a funded trade expired.

## Cause

Each amendment withdraws an offer, and withdrawals went ahead of everything.

## Fix

They go after answers, and leave the channel three quarters free. An offer that is due sooner, and within ten minutes, passes them.

## Test

`FullTablesTest.thousandsOfWithdrawalsHoldUpNoUrgentTrade`.
