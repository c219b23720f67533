# A machine that was off stopped every raise of memory

## Found by

The tester of the operator's tools.

## How it showed

With one machine silent, `limits --raise memory_mib` always failed, and said that its replica "runs". No release had it.

## Cause

[An earlier fix](raise-skips-unsure-replica.md) took a call in doubt for proof of a running replica. A call that times out is in doubt even if its connection never opened.

## Fix

The command first dials each replica. One runs if its machine takes the connection and keeps it. Every failure of such a replica then refuses the raise.

## Test

`PackedProcessesTest.butOneWhoseMachineIsSilentIs`.

## Cost

A memory raise takes 0.3 s more for each replica, and 5 s for a silent one. A replica that is cut off from the operator is passed over, and checks at its next start.
