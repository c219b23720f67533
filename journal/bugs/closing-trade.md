# Near deadlines are refused just after wrong clocks are mended

## Found by

Removing the 3 s that the simulator waits before its closing trade.

## How it showed

A funded trade with ten seconds in hand was refused as `deadline_too_near`, on a network whose faults had all just ended. Nothing was locked or lost.

Even with the wait, one of seeds 1000 to 2500 fails: in 2418 that trade is put off as `overloaded`. We have not found why.

## Cause

A ledger [widens its descent](../../docs/protocol.md#a-wider-descent) while clocks differ, and narrows it only after it has compared them again. That takes up to 3 s.

## Fix

None yet.

## Test

`FailoversInTurnTest.nearDeadlinesAreTakenAsSoonAsTheClocksAreMended`, which is expected to fail.
