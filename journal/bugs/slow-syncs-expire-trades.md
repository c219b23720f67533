# A spell of slow syncs expires trades that were taken

## Found by

`experiments/spell/run syncs`, on `medium --by-name` at 14,000 a second, on 8 cores of a busy machine. Syncs took 100 ms for 20 s.

## How it showed

Of 510,596 trades that could have settled, 17,611 were taken on both sides and expired. Nobody was told late.

## Cause

A trade then takes several seconds however few are open. A [window](../one-line.md) of 1.5 s of the rate shrank until 750 a second settled.
We think that the rest of the loss is the line that was taken in the spell's first seconds, while the ledgers still went by the earlier rate.

## Fix

In part. A window now keeps a second of the best recent rate. Between 1,300 and 3,400 a second then settled, and **10,424 still expired**. With half the cores for 20 s, none did.

To start a party sooner before its expiry, by eight lags, failed twelve of the model's cases. Lag alone does not tell slow disks, where more starts would help, from busy processors, where they harm. A ledger that logged its own sync time could.

Offered 30,000 a second, of which about 12,000 settle, 275 trades also expired beside 465,850 that settled. The model loses none there, and we have not found the cause.

## Test

`OverloadTest.slowCommitsLoseNoTradeAndDoNotShutTheWindow`. `norDoSlowerOnes` is expected to fail.
