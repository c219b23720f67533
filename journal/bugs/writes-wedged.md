# A ready ledger took no write

## Found by

A check of replicas.

## How it showed

After a follower had lagged by 15 s while a client wrote there, every write at every replica of a quiet ledger got `unknown_outcome`.

## Cause

`Intake` remembered a batch that was too old under the present applied index, though it made no entry. Forgetting it moved the horizon up to that index, so every later batch was too old, and none could move the index.

## Fix

A batch that is too old leaves the horizon where it is. An overloaded one still moves it, or its late copy could book after its refusal.

## Test

`WriteOrderTest.aBatchThatWasTooOldDoesNotStopAQuietLedgersWrites`.
