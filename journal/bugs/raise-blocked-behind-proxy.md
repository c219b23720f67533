# Behind a proxy, a dead replica stopped every raise of memory

## Found by

A check of [the fix for dead machines](raise-blocked-by-dead-machine.md).

## How it showed

Behind nginx or HAProxy, `limits --raise memory_mib` said that a killed replica "runs". No release had it.

## Cause

The command expected a proxy to hang up within 300 ms. nginx waits for the client's first bytes, and HAProxy tries its backend for 3 s.

## Fix

The command makes the call itself. One that ends with no replica's answer, before its timeout and within 8 s, was turned away, and that replica is down. A paused one stays silent for longer.

## Test

`PackedProcessesTest.andSoIsOneThatItsProxyGivesUpOn`.
