# The ladder's margins had not been measured with the present elections

## Found by

Reading the manual, whose figures were older than the Raft core.

## How it showed

An [overloaded hop](../timeout-squeeze.md#margins) had taken 1,352 ms, against a margin of 250.

## Cause

The margin is not a bound on one hop. What must hold is that the queues on one route, together, stay within the descent. Sellers' windows kept them so, but nothing did on a buyer's side.

## Fix

Buyers [have a window](buying-branch-expires.md), and a route whose round trips need more than the descent [widens it](failovers-exceed-ladder.md). We ran `scenario margins` again, and [the manual](../../docs/internals/overload.md#the-ladders-margins) has the figures. The worst overloaded hop took 275 ms, and the worst failover 228.

The checks had also excused any outage of a whole ledger, however short. They now [excuse only what outlasts the margins](../loosened-checks.md#brief-outages).

## Test

`FailoversInTurnTest`, and `OverloadTest.aFloodOfABuyingBranchSettlesAtCapacityAndTellsNobodyLate`.
