# A settled payment was refused as too late after a wide rebuild

## Found by

A tester of the core, on real processes, before it was released.

## How it showed

It had a date and no deadline, and was sent again after the cut-off.

## Cause

An instruction that may have settled is judged as of just before its deadline, for which the nominal one was taken.

## Fix

It is judged as of just before its day's cut-off.

## Test

`RebuildSearchesTest.norIsADatedOneTooLateAfterItsCutOff`.
