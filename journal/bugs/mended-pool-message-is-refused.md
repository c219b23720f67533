# A pool cannot be mended once its block was refused

## Found by

A tester's script, `messages/mended-pool-message-is-refused`, at 57aff34f9.

## How it showed

Each right last message under a new `TxId` got `REFE`.

## Cause

The block's refusal was remembered under the `PoolId`.

## Fix

It is remembered only under the last message's own reference.

## Test

Only the script has a refusal that was remembered in this way. `PoolsTest.onlyTheSumsMustAgreeWithATicket` mends a pool with no `after_refusal`.
