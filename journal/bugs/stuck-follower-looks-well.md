# A stuck follower was ready, and served a revoked token

## Found by

A check of replicas.

## How it showed

A follower missed an append and then could not reach its leader. 30 s after a revocation it was ready, and the token still read there.

## Cause

"Caught up" was set once, and a refused append counted as word from the leader.

## Fix

A follower counts as caught up only while it has lately held all that a leader committed, and that leader hears it (`Currency`). Otherwise its role is `catching_up`. Readiness and issued tokens go by that.

## Test

`LapseTest`.
