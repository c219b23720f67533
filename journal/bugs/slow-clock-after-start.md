# One slow clock set the time after a start of the whole group

## Found by

A check of the fixes to time and funds, by reading. A test then showed it.

## How it showed

Two replicas of three started, one with a clock 30 s slow. Entries were backdated by that much until the third returned.

## Cause

With no time carried forward, a leader took the earlier of two clocks, and then carried that.

## Fix

A parent's time stands in for the clocks that are not heard, and can only choose between those that are. After 1 s with no parent, the keeper's clock does so. With neither, clocks over 2 s apart date nothing, and the leader raises `clock_wrong`.

## Test

`LogTimeTest.oneSlowClockSetsNoTimeAfterAStartOfTheWholeGroup` and `AbsentRefereeTest.theKeepersClockChoosesBetweenTwoThatDifferWhileNoParentAnswers`.

## Cost

A group that has just started stands still while a replica is down, a clock is wrong and neither a parent nor its keeper answers, all at once.
