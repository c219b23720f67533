# A raise of memory passes over a running replica that it cannot reach

## Found by

A check of [the fix for dead machines](raise-blocked-by-dead-machine.md), as `raise-skips-successor` and `raise-skips-long-paused-replica`.

## How it showed

A profile from before a `replace` had the old address. In the other case, 4,100 abandoned connections had filled a paused replica's listen queue. Each time the raise went through, and the replica, whose heap was too small, was then not ready.

## Cause

From the operator's side both look like a machine that is off, and that must not stop a raise.

## Fix

None. The command now names each replica that it passes over. Refusing for every such replica was tried first, and [stopped every raise while a machine was off](raise-blocked-by-dead-machine.md).
A leader knows which followers it hears, which would tell the first case from a dead machine, but not the second. No answer carries that. The remedy is to give that replica its heap and restart it.

## Test

`PackedProcessesTest.aRaiseIsRefusedWhileARunningReplicaIsOutOfTheOperatorsReach` is expected to fail.
