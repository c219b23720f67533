# One failover made an idle ledger refuse a trade with no id

## Found by

The simulator, in about one seed of 500.

## How it showed

A funded purchase with 10 s in hand got `overloaded`, and its sale expired.

## Cause

The pacer demanded time for 24 lags, and took the lag of one failover for a lasting one.

## Fix

A light ledger [counts a new lag once](../last-retries.md#a-failover-is-not-a-lasting-lag). It may so take a trade in the first seconds of a real slowdown that then expires.

## Test

`PacingTest.theLagOfOneFailoverIsNoReasonToPutOffASaleWithNoId`, and `SeedsTest`.
