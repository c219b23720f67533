# A machine that was off stopped every raise of memory

## Found by

A check of the operator's tools.

## How it showed

With one machine silent, `limits --raise memory_mib` always failed, and said that its replica "runs". No release had it.

## Cause

[An earlier fix](raise-skips-unsure-replica.md) took a call in doubt for proof of a running replica. A call that times out is in doubt even if its connection never opened.

## Fix

The command first dials each replica. One runs if its machine takes the connection, and [no proxy turns the call away](raise-blocked-behind-proxy.md). Every failure of such a replica then refuses the raise.

## Test

`PackedProcessesTest.butOneWhoseMachineIsSilentIs`.

## Cost

A memory raise takes 5 s more for each silent machine. A replica that is [out of the operator's reach](raise-skips-unreachable-replica.md) is passed over.
