# Trades that start in the first second of a great flood can expire

## Found by

Running the load model's cases by name.

## How it showed

A buyer's custodian was offered six times what it can carry, with common ids. About 900 trades of the first two seconds expired, in time and for both parties. At three times its capacity none did.

## Cause

Nothing limits starts until a lag has been measured, and the `PING` that measures it waits behind the flood.

## Fix

It is open. [A first window of 2,000 was tried](auction-by-name-collapses.md), but a ledger does not know what its route can carry. [A host's budget](../one-budget-of-work.md) limits only what the host itself can do.

## Test

`OverloadByNameTest.evenAtSixTimesWhatItsCustodianCanCarry` is expected to fail.
