# A reallocated pool can be claimed only with its first accounts

## Found by

A tester's script, `clients2/reallocated-pool-cannot-be-claimed`, at 57aff34f9.

## How it showed

The claim of its last version got `in_suspense`, and that of its messages debited the fund that had been replaced.

## Cause

A pool's secret is derived in another way, and a reallocation does not say that it came as a pool.

## Fix

The claim of a reallocation carries both secrets, and the ledger seeks under the pool's first.

## Cost

Such a claim may ask the parents twice.

## Test

`PoolsTest.aBlockThatWasReallocatedInTheLostSpanIsClaimedWithItsLastAccounts`.
