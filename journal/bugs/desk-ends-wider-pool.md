# A desk can end a wider client's pool

## Found by

A tester, who read the code.

## How it showed

While only messages for a desk's accounts had come, that desk could cancel the house's whole pool by its id.

## Cause

Access was judged by the messages so far.

## Fix

To control an incomplete pool, a credential must cover the sub-tree of the pool's client.

## Test

`PoolsTest.aDeskCannotEndAWiderClientsPoolThoughOnlyItsOwnPartHasCome`.
