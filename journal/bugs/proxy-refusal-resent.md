# A proxy's refusal was resent, and never named

## How it showed

An upload over a proxy's limit was sent 172 times, and ended in `unknown_outcome`.

## Cause

Any reply that was not the ledger's counted as a lost connection.

## Fix

A 413 ends the call at once. Another 4xx, except 408 and 429, ends it once it has come as often as the profile has addresses. Every such error gives the status.

## Test

`ClientPatienceTest.aProxysOwnRefusalIsNamedAndEndsTheCall`.
