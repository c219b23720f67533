# A restore undid a longer keeping time, and old postings went

## Found by

A tester of rebuilds left it as a lead, from reading the code. A unit test showed it.

## How it showed

An operator raises `postings_days`, and the ledger is restored from a backup of before that. It went on by the old keeping time, and could drop postings before anybody had looked at its limits.

## Cause

A raise is local work, and so is lost with its span. Neither the quarantine nor the runbook covered it.

## Fix

At first no posting was dropped until the alarms were cleared, and the runbook had the operator raise limits again. One who skipped that step still had the old keeping time.
Now none is dropped until the operator [states a keeping time](../coming-back-closed.md).

## Test

`KeepingTimeTest.noneGoesAfterALossUntilTheOperatorHasStatedAKeepingTime`.
