# A raise of memory passes over a running replica that it cannot reach

## Found by

A check of [the fix for dead machines](raise-blocked-by-dead-machine.md), as `raise-skips-successor` and `raise-skips-long-paused-replica`.

## How it showed

A profile from before a `replace` had the old address. In the other case, 4,100 abandoned connections had filled a paused replica's listen queue. Each time the raise went through, and the replica, whose heap was too small, was then not ready.

## Cause

From the operator's side both look like a machine that is off, and that must not stop a raise.

## Fix

Before the command passes a replica over, it asks the others whether they are connected to it. If one is, nothing is raised. A machine that has just gone silent can so hold up a raise for some seconds.
Refusing for every such replica was tried first, and [stopped every raise while a machine was off](raise-blocked-by-dead-machine.md).

**The second case is open.** A paused replica that neither the operator nor a peer can reach looks like a dead one to all. The command names it. Give it its heap and restart it.

## Test

`PackedProcessesTest.aRaiseIsRefusedWhileARunningReplicaIsOutOfTheOperatorsReach`. `noRaiseOutgrowsTheHeapOfAReplicaThatNobodyCanReach` is expected to fail.
