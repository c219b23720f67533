# Both ends of a payment stay in suspense after a wide rebuild

## Found by

The control of `planted/check`, on seed 207 of `2d2aee1a`.

## How it showed

The cash root and an institution were rebuilt together. A payment of 29 cents ended with its credit in the root's suspense and its debit in the institution's, and no instruction claimed either.

## Cause

The root had paid a fund, which was excused and then answered while its institution still waited for a parent. The institution sought that leg before it passed the fund's word up.
The root knew nothing of it yet and answered `UNSEEN`, and an answered search was never made again.

## Fix

A late child's word goes up ahead of every search, and makes any earlier answer for that leg void.

## Test

`RebuildPaidFundTest.anExcusedFundsWordGoesUpAheadOfTheSearchForItsLeg`.
