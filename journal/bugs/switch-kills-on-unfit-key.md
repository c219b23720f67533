# An upgrade ends every replica whose key is unfit

## Found by

A tester of rolling upgrades, on real processes of `f7c1955e`.

## How it showed

A renewed `node.crt` had been copied without its `node.key`, which harms no running replica. An upgrade then ended all three, and they could not start.

## Cause

`Rehearsal` had its own list of what a start reads. It lacked the certificate, the key, the cards and the object store's settings.

## Fix

A start and a rehearsal read those through the same `NodeFiles`, `Acquaintances` and `NodeTls`. A file that is spoilt in the seconds between the rehearsal and the switch still ends its replica.

## Test

`.ci/check-roll` gives a replica another's key, and demands a refusal.
