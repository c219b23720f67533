# Slow disks made an election take many seconds

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

With the leader dead and syncs of 600 to 900 ms at the survivors, elections took [9 to 15 s](../slow-disks.md#elections-never-ended). That was the earlier Raft library. The present core took 3.0 to 3.7 s at 900 ms.

## Cause

Three syncs came one after another: the candidate's vote, the voter's, and the new leader's first entry. At 1.5 s a sync, a live leader could also be [deposed seven times](thirty-terms.md).

## Fix

A candidate asks for votes while it syncs its own, and leads only once that is done. Two syncs remain, which is the least that Raft allows.
A voter could answer before its sync, since every start spends its vote. But after an operator's word that would let one term have two leaders.

## Test

`FailoversInTurnTest.survivorsWithSlowDisksElectALeaderWithinThreeSeconds` and `whenWorkIsWaitingTheirLeaderServesAfterTwoSyncs`, and `SlowGroupTest.aCandidateLeadsOnlyOnceItsOwnVoteIsSynced`.

The first [had demanded more](../loosened-checks.md#two-tests-of-known-issues). `aRestingGroupServesAgainAfterItsBeatAndTwoSyncs` now bounds the first commit.
