# A refused acceptance traded after a rebuild

## Found by

A tester of the operator's tools, on real processes.

## How it showed

A second acceptance of one allegement had got `unknown_allegement`. Sent again after a rebuild it was taken, and bought an equal sale.

## Cause

In quarantine no acceptance was checked, since its number may be one that the lost books gave.

## Fix

An acceptance is excused from the check only if it has settled, or [its counterparty has the match](../lost-matches.md). So one that had been taken, and has no match now, is refused too. Its desk accepts anew.
While legs may be in a parent's suspense, it is let in to seek them. If it finds none, `clear-alarms` holds it as a possible copy.

## Test

`RebuildOpenMatchesTest.aSecondAcceptanceOfOneAllegementIsRefusedAgain`.
