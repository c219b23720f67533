# A leader that was cut off kept its clients for 3 s

## Found by

A check of the fixes to deadlines, before they were released.

## How it showed

A leader that had lost its followers, and not its clients, went on sending them heartbeats for 3 s, where it had stopped after 1. So they turned to its successor 2 s later.

## Cause

It now [resigns later](thirty-terms.md#fix), and its status said that it led until it had.

## Fix

After 1 s with no majority its status names no leader, though it may yet keep the lead.

## Test

`SlowGroupTest.aLeaderThatIsCutOffSoonStopsCallingItselfOne`.
