# Outcomes are late when every step is slow

## Found by

Our own runs, before the release of 0.2.0.

## How it showed

These runs missed a deadline, or lost funded trades, with no outage to excuse it.

| Name | Run |
|---|---|
| failovers-exceed-ladder | [Seven failovers](../outside-check.md#the-last-run-of-020) in turn took 3.4 s on one-core machines, and 4.4 s with replicas 60 ms apart |
| starved-hosts-late | [209 of 7,780 outcomes](../outside-check.md#runs-of-020) were late on starved hosts, and 190 of 2,405 funded trades expired |
| overload-tells-late | [Two deep overloads](../separate-machines.md#too-few-machines) told 57 and 65 parties late |
| thirty-terms, all-leaders-lost | Crowded groups had no leader for 11 and 17 s |
| slow-start | A replica on one core took 29 s to start |
| stall-loses-trades, slow-spell-refuses | Trades were lost or refused too late after [a stall](../pacing-by-window.md#fewer-compiler-threads), or [a slow spell of the disk](../syncing-beside-the-loop.md#the-last-sitting) |
| margins-unproved | [Overloaded hops](../timeout-squeeze.md#margins) took 1,352 ms, against the ladder's 250 |

## Cause

The ladder's margins are fixed, and nothing widens them when hops and elections take longer. That explains the first row and the last. For the others it is a guess, since they have not been reproduced.

## Fix

None yet.

## Test

`FailoversInTurnTest.aRefundIsBookedByTheDeadlineWhenEveryStepIsSlow`, in which distance makes the steps slow. It is expected to fail.
