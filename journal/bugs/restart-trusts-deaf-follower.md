# `restart` took the majority away

## Found by

A check of replicas.

## How it showed

With one follower cut off from its peers, `restart` restarted the other, and the ledger took no write.

## Cause

The command trusted the role `follower`, which never lapsed.

## Fix

A follower counts as caught up only while it has lately held all that a leader committed, and that leader hears it (`Currency`). Otherwise its role is `catching_up`.

## Test

`LapseTest.aDeafFollowerLapses` and `aFollowerThatLacksNothingButIsNotHeardLapses`.
