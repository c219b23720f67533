# A purchase keeps meeting the locks of absent payments

## Found by

The [model of contests](../liens-and-passes.md), in one seed of 12,000.

## How it showed

Forty payments with absent receivers retried over hops of 20 ms, and a covered purchase on their account did not settle.

## Cause

Its attempt takes longer than its earmark of 250 ms, so a payment has locked the funds again when they are needed.

## Fix

A trade that asks with a pass calls a [lull](../../docs/integrate/liquidity.md#who-gets-funds), which lasts until it locks or for a second. The earmark is as short as before.

## Test

`BlindLocksTest.aPurchaseSettlesAmongFortyAbsentPaymentsOnASlowRoute`.

## Cost

That of [lulls](../liens-and-passes.md#lulls).
