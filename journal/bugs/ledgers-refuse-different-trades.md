# Light and busy ledgers refused different trades, and hints fed the queue

## Found by

Our own study of overloads, with `bench --by-name` on `full`.

## How it showed

In an overload, settling fell to a tenth of its rate. Tens of thousands were told late, thousands of accepted trades expired, and up to two thirds of the accepted sides had a refused counterparty.

## Cause

A guess sent a hint at every review. And a light ledger counted no lag, so it took the sides whose counterparties were being refused.

## Fix

[One hint for each guess](../one-hint.md), and [one lag for all ledgers](../one-lag-for-all.md), which has the cost and what is left.

**Part is open.** Cold processes that are offered about eight times what they can carry may still collapse.

## Test

In `OverloadByNameTest`: `aBuyerWithLittleTimeHintsOnlyOnce`, `lightAndBusyLedgersRefuseMostlyTheSameTrades` and `aColdStartAmongManyLightLedgers`. `PacingTest.aChildIsToldOfABusyRouteOnlyFromTheFourthLevel`.
