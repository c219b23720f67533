# `excuse` exited 0 and sent nothing

## Found by

A check of the operator's tools.

## How it showed

Run before the replica with the backup was listening, it said that the ledger did not wait for a fund that could not be excused.

## Cause

A replica that is probing on an empty disk has a new ledger's books, whose stage is `serving`.

## Fix

A condition says `lagging` unless its replica has caught up, and `excuse` believes none that does. Such a replica answers the request itself with `unavailable`.

## Test

`LoneReplicaTest`.
