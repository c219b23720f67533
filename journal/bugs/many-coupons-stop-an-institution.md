# Thousands of coupons stopped an institution with funds

## Found by

A tester's script, `payouts/many-coupons-stop-an-institution`.

## How it showed

With 5,000 coupons due to four funds, it confirmed no write for 20 to 30 s.

## Cause

Each ticket and each payment walked all open actions for every fund, and set off a review of them all. The funds asked for everything at once.

## Fix

What is owed to funds is found by its hash. A fund asks for 200 at a time. A review waits 1 ms for each 50 open actions, so many postings share one.

## Cost

With 10,000 open actions, each stage of a payment may start 200 ms later.

## Test

`ManyActionsTest.aFundAsksForABoundedNumberAtATime`.
