# A move that had been refused was booked after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A move was refused for want of shares, and later made under a new reference. The desk sent both again, and both were booked.

## Cause

The refusal was lost, and the runbook said to send everything again.

## Fix

The runbook now says to leave out what was refused. The ledger cannot tell such a move from one that was booked, since no neighbour saw either, and nothing records its place among the settlements. A desk that sends it anyway can still have it booked.

## Test

`RebuildTest.aMoveThatWasRefusedInTheLostSpanIsRefusedAgain` is expected to fail. A change to the runbook is no fix, so the bug is open, and the tester's script stands.
