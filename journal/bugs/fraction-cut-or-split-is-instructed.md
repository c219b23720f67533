# A cut or split fraction was instructed

## Found by

A tester of the clients.

## How it showed

`100.1234` cut to `100.1` was read, and so was `100,25,2500` as 100 for 25.00.

## Cause

Both checks assumed whole shares.

## Fix

They go by the ISIN's listed decimals.

## Test

`ListedQuantitiesTest`.
