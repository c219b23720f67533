# `condition` said "serving" with no majority

## Found by

A check of replicas.

## How it showed

With two of three replicas down it printed "alder is serving" and exited 0.

## Cause

It judged by the stage in one replica's books as they stood.

## Fix

It says so only after a fresh read, and not while `omnibus_mismatch` freezes the ledger. `resume`, `drain` and `suspend` judge by fresh reads too.

## Test

`LoneReplicaTest`.

## Cost

At a ledger with no majority it answers only after its `--timeout`.
