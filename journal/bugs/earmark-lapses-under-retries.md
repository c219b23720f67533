# A purchase keeps meeting the locks of absent payments

## Found by

The [model of contests](../liens-and-passes.md), in one seed of 12,000.

## How it showed

Forty payments with absent receivers retried over hops of 20 ms, and a covered purchase on their account did not settle.

## Cause

Its attempt takes longer than its earmark of 250 ms, so a payment has locked the funds again when they are needed.

## Fix

None yet.

## Test

`KnownWaitsTest.aPurchaseSettlesAmongFortyAbsentPaymentsOnASlowRoute` is expected to fail.
