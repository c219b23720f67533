# Market claims read as none after 31 days

## Found by

A tester's script, `payouts/old-action-reads-as-nothing`.

## How it showed

An unpaid claim was missing from a listing that gave no error.

## Cause

Claims were dropped with the positions.

## Fix

[Market claims](../market-claims.md) are on disk, and can be read for as long as the action is listed.

## Test

`MarketClaimTest.aClaimIsStillListedAfterFortyDays`.

## Cost

See [the design](../market-claims.md#cost).
