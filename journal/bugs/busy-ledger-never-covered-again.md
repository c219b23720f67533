# A busy ledger was never covered again

## Found by

A tester of storage, on real processes.

## How it showed

After one restart of a distant keeper, a ledger with an object store stayed uncovered while its load lasted. It sent 1,151 MiB, where a base is 510.

## Cause

A base held none of its pages. The oldest moved to the store before their turn came, and the upload began again.

## Fix

An upload holds its pages until it ends or is dropped. The leader's disk can exceed its budget for history meanwhile.

## Test

`ShippingTest.aBaseKeepsItsPagesUntilTheKeeperHasIt`.
